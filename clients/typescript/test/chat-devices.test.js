// The search over devices with version 6 of the AI SDK. `chat-sdk-7.test.js` runs it with version 7.

import { searchDevices } from "./chat-devices.js";

searchDevices(6);
