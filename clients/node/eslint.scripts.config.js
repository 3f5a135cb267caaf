// The rules for the repository's plain JavaScript. Run ESLint with this file from the repository's root.
import js from "@eslint/js";

// The type check finds undefined names in the dashboard, and the tests run the other scripts.
export default [js.configs.recommended, { rules: { "no-undef": "off", eqeqeq: "error", "prefer-const": "error" } }];
