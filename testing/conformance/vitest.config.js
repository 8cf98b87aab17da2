// Runs all of the suite's tests, and insists on the number that pass.

import { defineConfig } from "vitest/config";

const EXPECTED = 338;

// A filter or a new version of the suite that quietly dropped tests would otherwise look green.
const headcount = {
  onTestRunEnd(modules) {
    const passed = modules.flatMap((module) => [...module.children.allTests("passed")]).length;
    if (passed !== EXPECTED) {
      console.error(`${passed} conformance tests passed, but exactly ${EXPECTED} must.`);
      process.exitCode = 1;
    }
  },
};

export default defineConfig({
  test: {
    testTimeout: 60_000,
    reporters: ["default", headcount],
  },
});
