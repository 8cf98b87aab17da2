// The search over followers with version 6 of the AI SDK. `chat-sdk-7.test.js` runs it with version 7.

import { searchFollowers } from "./chat-followers.js";

searchFollowers(6);
