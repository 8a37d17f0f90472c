#!/usr/bin/env node
// Gives npm's solc the command line that forge expects, so that forge downloads no compiler.

const solc = require("solc");

if (process.argv.includes("--version")) {
  console.log(`Version: ${solc.version()}`);
} else {
  require("node:stream/consumers")
    .text(process.stdin)
    .then((input) => console.log(solc.compile(input)));
}
