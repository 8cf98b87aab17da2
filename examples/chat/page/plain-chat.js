// The AI SDK's chat without a framework. In React, `useChat` takes the place of this file.

import { AbstractChat } from "ai";

export class PlainChat extends AbstractChat {
  constructor({ messages, onChange, ...options }) {
    const fields = {
      status: "ready",
      messages,
      pushMessage: (message) => (state.messages = [...state.messages, message]),
      popMessage: () => (state.messages = state.messages.slice(0, -1)),
      replaceMessage: (place, message) => (state.messages = state.messages.with(place, message)),
      snapshot: (value) => structuredClone(value),
    };
    const set = (...change) => {
      queueMicrotask(onChange);
      return Reflect.set(...change);
    };
    const state = new Proxy(fields, { set });
    super({ ...options, state });
  }
}
