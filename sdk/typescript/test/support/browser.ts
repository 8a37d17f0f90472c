/** Headless Chromium, which is found on the PATH or through `CHROMIUM_PATH`. */

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium } from "playwright-core";

export function launchBrowser() {
  const names = ["chromium", "chromium-browser", "google-chrome"];
  const candidates = process.env.PATH?.split(delimiter).flatMap((directory) =>
    names.map((name) => join(directory, name)),
  );
  const executablePath =
    process.env.CHROMIUM_PATH ?? candidates?.find(existsSync) ?? assert.fail("install Chromium or set CHROMIUM_PATH");
  return chromium.launch({ executablePath });
}
