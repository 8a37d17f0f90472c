/** Unmodified ethers, web3.py, cast and forge against a devnet. */

import { startDevnet } from "./support/devnet.js";
import { defineToolTests } from "./support/tools.js";

defineToolTests(await startDevnet());
