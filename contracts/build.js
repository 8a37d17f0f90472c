// Compiles the Solidity sources into artifacts/<Contract>.json, which are committed so that users need no compiler.
import { existsSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import solc from "solc";

const CONTRACT_NAMES = ["IGateway", "IReturnCallback", "ITokenSignatures", "IIssuer", "Shop", "Rewards", "ScriptRunner", "CrosschainToken", "LoggingRecipient", "OwnedAccount"];

// Nodes embed the deployed bytecode of these.
const EMBEDDED_NAMES = ["GatewayEmulator", "TokenEmulator", "SignatureChecker"];

// The benchmark's genesis holds the deployed bytecode of these.
const BENCHMARK_DIRECTORY = "../bin/interlane-bench/contracts";
const BENCHMARK_CONTRACT_NAMES = ["SwapToken", "SwapPool", "SwapRouter"];

const paths = ["src", "emulators", "system", "examples", "test"].flatMap((directory) => readdirSync(directory).map((name) => `${directory}/${name}`));
paths.push(...BENCHMARK_CONTRACT_NAMES.map((name) => `${BENCHMARK_DIRECTORY}/${name}.sol`));
const input = {
  language: "Solidity",
  sources: Object.fromEntries(paths.map((path) => [path, { content: readFileSync(path, "utf8") }])),
  settings: {
    evmVersion: "osaka",
    optimizer: { enabled: true, runs: 200 },
    metadata: { appendCBOR: false },
    outputSelection: { "*": { "*": ["abi", "evm.bytecode.object", "evm.deployedBytecode.object"] } },
  },
};
const readImport = (path) => ({ contents: readFileSync(`node_modules/${path}`, "utf8") });
const output = JSON.parse(solc.compile(JSON.stringify(input), { import: readImport }));

const errors = (output.errors ?? []).filter((error) => error.severity === "error");
if (errors.length > 0) throw new Error(errors.map((error) => error.formattedMessage).join("\n"));

/** Leaves an unchanged file alone, because a build or a test may be reading it. */
function writeArtifact(path, text) {
  if (!existsSync(path) || readFileSync(path, "utf8") !== text) writeFileSync(path, text);
}

const contracts = Object.assign({}, ...paths.map((path) => output.contracts[path]));
for (const name of CONTRACT_NAMES) {
  const { abi, evm } = contracts[name];
  const members = abi.map((member) => `    ${JSON.stringify(member)}`).join(",\n");
  writeArtifact(`artifacts/${name}.json`, `{\n  "abi": [\n${members}\n  ],\n  "bytecode": "0x${evm.bytecode.object}"\n}\n`);
}
for (const name of EMBEDDED_NAMES) {
  writeArtifact(`artifacts/${name}.hex`, `${contracts[name].evm.deployedBytecode.object}\n`);
}
for (const name of BENCHMARK_CONTRACT_NAMES) {
  writeArtifact(`${BENCHMARK_DIRECTORY}/${name}.hex`, `${contracts[name].evm.deployedBytecode.object}\n`);
}
