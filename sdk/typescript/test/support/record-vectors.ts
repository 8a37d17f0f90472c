/** Rewrites `crates/clients/client/tests/proof-vectors.json` from a devnet: real proofs, and forgeries that are derived from them. */

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { CoderType } from "micro-packed";
import { bytesToHex, zeroAddress, zeroHash, type Hex } from "viem";
import * as encoding from "../../src/encoding.js";
import { registryProofCoder } from "../../src/genesis.js";
import { interlaneActions } from "../../src/index.js";
import { repositoryRoot, startDevnet } from "./devnet.js";
import { getResult } from "./rpc.js";
import { createWallet } from "./wallet.js";

const { network } = await startDevnet();
const [source, destination, other] = network.rollups.map(({ chainId }) => chainId);
const wallet = createWallet(network, network.rollups[0]).extend(interlaneActions(network));
const recipient = "0x1111111111111111111111111111111111111111";
const proofs: Record<string, Hex> = {};
const cases: object[] = [];

function fetchProof(chain: number, name: string, ...params: unknown[]): Promise<Hex> {
  return getResult(network.rollups[chain - source].rpcUrls[0], `interlane_get${name}Proof`, ...params);
}

/** An `expected` of null means that the proof must be refused. */
function addCase(name: string, kind: string, proof: Hex, query: object, expected: unknown) {
  const proofName = Object.keys(proofs).find((key) => proofs[key] === proof) ?? name;
  proofs[proofName] = proof;
  cases.push({ name, kind, proof: proofName, ...query, expected });
}

function alterProof<T>(coder: CoderType<T>, proof: Hex, alter: (value: T) => unknown): Hex {
  const value = encoding.decodeProof(coder, proof);
  alter(value);
  return bytesToHex(coder.encode(value));
}

async function sendMessage(payload: Hex) {
  const hash = await wallet.sendMessage({
    destination,
    recipient,
    asset: network.assets[1].symbol,
    amount: 5n,
    payload,
    allowFailure: true,
  });
  return { hash, ...(await wallet.waitForMessageOutcome({ hash })) };
}

function addFinalityCases(proof: Hex, query: object) {
  const alterSignatures = (alter: (signatures: { index: number }[]) => unknown) => (finality: encoding.FinalityProof) =>
    (finality.certificate = alterProof(encoding.certificateCoder, finality.certificate, ({ signatures }) =>
      alter(signatures),
    ));
  const alterations: Record<string, (finality: encoding.FinalityProof) => unknown> = {
    "signatures below the quorum": alterSignatures((signatures) => signatures.splice(2)),
    "one validator counted twice": alterSignatures((signatures) => (signatures[1] = signatures[0])),
    "signer that is no validator": alterSignatures((signatures) => (signatures[signatures.length - 1].index = 9)),
    "signatures out of order": alterSignatures((signatures) => signatures.reverse()),
    "altered certified header": ({ headers }) => headers[headers.length - 1].timestampMs++,
    "altered finalized header": ({ headers }) => headers[0].timestampMs++,
    "certified header that is not finalized": ({ headers }) => headers.splice(0, headers.length - 1),
    "no header": ({ headers }) => headers.splice(0),
  };
  for (const [name, alter] of Object.entries(alterations)) {
    addCase(
      name,
      "balance",
      alterProof(encoding.balanceProofCoder, proof, ({ chain }) => alter(chain.finality)),
      query,
      null,
    );
  }
}

test("record the vectors", async () => {
  const addOutcome = (name: string, proof: Hex, nonce: number, expected: string | null, peer = source) =>
    addCase(name, "outcome", proof, { chain: destination, peer, nonce }, expected);
  const first = await sendMessage("0x");
  const withoutReturns = await fetchProof(destination, "Outcome", source, 0);
  addOutcome("executed, with no returns", withoutReturns, 0, "executed");
  addOutcome("nonce that is not consumed", withoutReturns, 1, null);
  addOutcome("outcome of another channel", withoutReturns, 0, null, other);

  for (const payload of ["0x01", "0x", "0x01", "0x"] as const) await sendMessage(payload);
  const outcomes = await Promise.all([0, 1, 2, 3, 4].map((nonce) => fetchProof(destination, "Outcome", source, nonce)));
  outcomes.forEach((proof, nonce) =>
    addOutcome(`outcome of nonce ${nonce}`, proof, nonce, nonce % 2 ? "reverted" : "executed"),
  );
  addOutcome("returns that end before the nonce", outcomes[1], 3, null);
  addOutcome("returns that start after the nonce", outcomes[3], 1, null);
  addOutcome("hidden returns", `0x00${(await fetchProof(destination, "Channel", source)).slice(2)}`, 1, null);

  const delivery = await fetchProof(source, "Delivery", destination, "messages", 0, 1);
  const messageQuery = { chain: source, peer: destination, hash: first.id };
  addCase("message", "message", delivery, messageQuery, first.id);
  const alterations: Record<string, (proof: encoding.DeliveryProof) => unknown> = {
    "altered amount": ({ delivery }) => delivery.entries.data[0].amount++,
    "altered header height": ({ delivery }) => delivery.header.height++,
    "shifted range": ({ delivery }) => delivery.start++,
    "unused range node": ({ delivery }) => delivery.rangeProof.push(zeroHash),
    "altered channel record": ({ delivery }) => delivery.channel.record.consumedReturns++,
    "altered chain record": ({ delivery }) => delivery.chain.record.commitment.blockNumber++,
  };
  for (const [name, alter] of Object.entries(alterations)) {
    addCase(name, "message", alterProof(encoding.deliveryProofCoder, delivery, alter), messageQuery, null);
  }

  const receipt = await fetchProof(source, "Transaction", first.hash);
  const withoutLogs = alterProof(encoding.transactionProofCoder, receipt, ({ receiptProof }) =>
    receiptProof.receipt.logs.pop(),
  );
  addCase("receipt", "transaction", receipt, { chain: source, hash: first.hash }, true);
  addCase("receipt of another transaction", "transaction", receipt, { chain: source, hash: zeroHash }, null);
  addCase("receipt without a log", "transaction", withoutLogs, { chain: source, hash: first.hash }, null);
  const asReverted = alterProof(
    encoding.transactionProofCoder,
    receipt,
    ({ receiptProof }) => (receiptProof.receipt.isSuccess = false),
  );
  addCase("receipt with another result", "transaction", asReverted, { chain: source, hash: first.hash }, null);
  addCase("receipt on another chain", "transaction", receipt, { chain: other, hash: first.hash }, null);

  const registry = await fetchProof(source, "Registry");
  addCase("registry", "registry", registry, {}, network.assets.length);
  const withoutAsset = alterProof(registryProofCoder, registry, ({ registry }) => registry.assets.pop());
  addCase("registry without an asset", "registry", withoutAsset, {}, null);

  const channel = await fetchProof(source, "Channel", destination);
  const withReturn = alterProof(encoding.channelProofCoder, channel, ({ channel }) => channel.record.consumedReturns++);
  addCase("paid returns", "channel", channel, { chain: source, peer: destination }, 2);
  addCase("returns from another peer", "channel", channel, { chain: source, peer: other }, null);
  addCase("one more paid return", "channel", withReturn, { chain: source, peer: destination }, null);
  addCase("trailing byte", "channel", `${channel}00`, { chain: source, peer: destination }, null);
  addCase("missing byte", "channel", channel.slice(0, -2) as Hex, { chain: source, peer: destination }, null);

  const account = await fetchProof(source, "Balance", wallet.account.address, zeroAddress);
  const accountQuery = { chain: source, holder: wallet.account.address };
  const withoutLeaf = alterProof(
    encoding.balanceProofCoder,
    account,
    ({ stateProof }) => (stateProof.leaf = undefined),
  );
  addCase("nonce", "account", account, accountQuery, 5);
  addCase("account shown as absent", "account", withoutLeaf, accountQuery, null);

  const balance = await fetchProof(destination, "Balance", recipient, network.assets[1].address);
  const balanceQuery = { chain: destination, asset: 1, holder: recipient };
  addCase("token balance", "balance", balance, balanceQuery, "15");
  addCase(
    "absent account",
    "balance",
    await fetchProof(destination, "Balance", recipient, zeroAddress),
    { ...balanceQuery, asset: 0 },
    "0",
  );
  addCase("balance on another chain", "balance", balance, { ...balanceQuery, chain: source }, null);
  addCase("balance of another holder", "balance", balance, { ...balanceQuery, holder: wallet.account.address }, null);
  addFinalityCases(balance, balanceQuery);

  const { networkId } = await getResult(network.base.rpcUrls[0], "interlane_getNodeStatus");
  const vectors = { genesis: network.genesis, networkId, cases, proofs };
  writeFileSync(
    join(repositoryRoot, "crates/clients/client/tests/proof-vectors.json"),
    `${JSON.stringify(vectors, null, 2)}\n`,
  );
});
