// Chats that share a transport, with version 6 of the AI SDK. `chat-sdk-7.test.js` has them with version 7.

import { testPages } from "./chat-pages.js";

testPages(6);
