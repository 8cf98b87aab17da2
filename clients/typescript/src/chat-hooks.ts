// What a transport changes in one of the SDK's chats, to learn what the SDK does not tell it.

import type { ChatTransport, UIMessage } from "ai";

import type { PageChat } from "./chat-delivery.js";

type SendCondition<Message> = (options: { messages: Message[] }) => boolean | PromiseLike<boolean>;

const SENDER = Symbol("the chat that has made a request");

/**
 * Lets a chat's `sendAutomaticallyWhen` hold only where `isAllowed`. The SDK asks it after a resumed answer too, and
 * would post the next step of another tab's turn. A transport could not tell that post from a user's.
 */
export function limitAutomaticPosts<Message extends UIMessage>(
  page: PageChat<Message>,
  isAllowed: (messages: Message[]) => boolean,
): void {
  const options = page as { sendAutomaticallyWhen?: SendCondition<Message> };
  const isDue = options.sendAutomaticallyWhen;
  if (isDue) options.sendAutomaticallyWhen = (it) => isAllowed(it.messages) && isDue(it);
}

/** Has a chat name itself in its requests. The SDK gives only the chat's ID, which several chats may share. */
export function signRequests<Message extends UIMessage>(page: PageChat<Message>): void {
  const options = page as { transport?: ChatTransport<Message> };
  if (!options.transport) return;
  options.transport = new Proxy(options.transport, {
    get(transport, name) {
      const member: unknown = Reflect.get(transport, name);
      if (typeof member !== "function") return member;
      if (name !== "sendMessages" && name !== "reconnectToStream") return member.bind(transport);
      // A chat that was made with another chat's `transport` has signed first.
      return (request: object): unknown => member.call(transport, { [SENDER]: page, ...request });
    },
  });
}

/** The chat that has signed `request`, if any has. */
export function senderOf(request: object): object | undefined {
  return (request as { [SENDER]?: object })[SENDER];
}

/** Calls `onGiven` whenever the application has replaced a chat's messages, as `setMessages` does. It gets the last of those. */
export function noticeGivenMessages<Message extends UIMessage>(
  page: PageChat<Message>,
  onGiven: (lastBefore: Message | undefined) => void,
): void {
  if (Object.hasOwn(page, "messages")) return;
  const inherited = Object.getPrototypeOf(page) as object;
  Object.defineProperty(page, "messages", {
    configurable: true,
    get: (): unknown => Reflect.get(inherited, "messages", page),
    set(messages: Message[]) {
      const lastBefore = page.messages.at(-1);
      Reflect.set(inherited, "messages", messages, page);
      onGiven(lastBefore);
    },
  });
}
