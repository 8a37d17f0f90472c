/** EIP-7702 through unmodified viem, ethers and cast. The delegate is the script runner, which obeys any caller. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { JsonRpcProvider, Wallet } from "ethers";
import { concat, encodeFunctionData, erc20Abi, numberToHex, zeroAddress, type Address, type Hex } from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { gatewayAbi, gatewayAddress, interlaneActions } from "../src/index.js";
import { interlaneBinary, readArtifact, runProgram, startDevnet, waitUntil } from "./support/devnet.js";
import { assertError, getResult } from "./support/rpc.js";
import { createForgeProject } from "./support/tools.js";
import { createWallet, deployContract, waitForSuccess } from "./support/wallet.js";

const { directory, network, networkPath, signalRole } = await startDevnet("--rollups", "2");
const [source, destination] = network.rollups;
const [url, chainId, token] = [source.rpcUrls[0], source.chainId, network.assets[1].address];
const sponsor = createWallet(network, source).extend(interlaneActions(network));
const { address: delegate } = await deployContract(sponsor, "ScriptRunner");
const designator = concat(["0xef0100", delegate]).toLowerCase();
const createAddress = () => privateKeyToAddress(generatePrivateKey());
const runCommand = (...commandLine: string[]) =>
  runProgram(interlaneBinary, [...commandLine, "--network", networkPath]);

function encodeScript(target: Address, value: bigint, data: Hex = "0x") {
  const args = [[{ action: 0, target, value, data }]];
  return encodeFunctionData({ abi: readArtifact("ScriptRunner").abi, functionName: "runScript", args });
}

async function createFundedAccount() {
  const privateKey = generatePrivateKey();
  const account = privateKeyToAccount(privateKey);
  await waitForSuccess(sponsor, await sponsor.sendTransaction({ to: account.address, value: 10n ** 18n }));
  return { account, privateKey };
}

test("a recipient without gas pays another rollup through a sponsor, and receipts and traces show it", async () => {
  const [account, recipient] = [privateKeyToAccount(generatePrivateKey()), createAddress()];
  const transfer = { address: token, abi: erc20Abi, functionName: "transfer", args: [account.address, 5n] } as const;
  await waitForSuccess(sponsor, await sponsor.writeContract(transfer));
  const args = [BigInt(destination.chainId), recipient, token, 5n, 0n, 0n, "0x"] as const;
  const data = encodeScript(gatewayAddress, 0n, encodeFunctionData({ abi: gatewayAbi, functionName: "send", args }));
  const authorizationList = [await sponsor.signAuthorization({ account, address: delegate })];
  const request = { to: account.address, data, authorizationList };
  const [block] = await sponsor.simulateBlocks({
    blocks: [{ calls: [{ ...request, account: sponsor.account.address }] }],
    returnFullTransactions: true,
  });
  assert.deepEqual([block.calls[0].status, (block.transactions[0] as any).type], ["success", "eip7702"]);
  assert.equal(await sponsor.getCode({ address: account.address, blockTag: "pending" }), undefined);

  // The script runner gives each step half of its gas, and ignores a failure.
  const hash = await sponsor.sendTransaction({ ...request, gas: 500_000n });
  assert.equal((await waitForSuccess(sponsor, hash)).type, "eip7702");
  assert.equal((await sponsor.waitForMessageOutcome({ hash })).status, "executed");
  const transaction = await sponsor.getTransaction({ hash });
  assert.deepEqual(
    transaction.authorizationList?.map(({ address, chainId, nonce }) => [address, chainId, nonce]),
    [[delegate, chainId, 0]],
  );
  assert.equal(await sponsor.getCode({ address: account.address }), designator);
  assert.equal(await sponsor.getBalance({ address: account.address }), 0n);

  const wallet = account.address.toLowerCase();
  const trace = await getResult(url, "debug_traceTransaction", hash, { tracer: "callTracer" });
  assert.deepEqual([trace.calls[0].from, trace.calls[0].to], [wallet, gatewayAddress]);
  const options = { tracer: "prestateTracer", tracerConfig: { diffMode: true } };
  const { post } = await getResult(url, "debug_traceTransaction", hash, options);
  assert.deepEqual([post[wallet].code, post[wallet].nonce], [designator, 1]);
  const previousBlock = numberToHex(transaction.blockNumber - 1n);
  assert.equal(await getResult(url, "eth_getCode", wallet, previousBlock), "0x");
});

test("viem sends a payment right after a wallet's own delegation, whose authorization has used a nonce", async () => {
  const [{ account }, recipient] = [await createFundedAccount(), createAddress()];
  const authorizationList = [await sponsor.signAuthorization({ account, address: delegate, executor: "self" })];
  const hashes = [
    await sponsor.sendTransaction({
      account,
      to: account.address,
      data: encodeScript(recipient, 1n),
      authorizationList,
    }),
    await sponsor.sendTransaction({ account, to: recipient, value: 2n }),
  ];
  for (const hash of hashes) await waitForSuccess(sponsor, hash);
  assert.equal((await sponsor.getTransaction({ hash: hashes[1] })).nonce, 2);
  assert.equal(await sponsor.getBalance({ address: recipient }), 3n);
});

test("a sponsored authorization fills a nonce gap, and the delegate's spending drops a pooled transaction", async () => {
  const [{ account }, recipient] = [await createFundedAccount(), createAddress()];
  const payment = { account, to: recipient, value: 4n * 10n ** 17n };
  const paidHash = await sponsor.sendTransaction({ ...payment, nonce: 1 });
  const unpaidHash = await sponsor.sendTransaction({ ...payment, nonce: 2 });
  const authorizationList = [await account.signAuthorization({ address: delegate, chainId, nonce: 0 })];
  const data = encodeScript(recipient, 5n * 10n ** 17n);
  await sponsor.sendTransaction({ to: account.address, data, authorizationList, gas: 500_000n });
  await waitForSuccess(sponsor, paidHash);
  await waitUntil("the drop", async () => (await getResult(url, "eth_getTransactionByHash", unpaidHash)) === null);
  assert.equal(await sponsor.getTransactionCount({ address: account.address, blockTag: "pending" }), 2);
  assert.equal(await sponsor.getBalance({ address: recipient }), 9n * 10n ** 17n);
});

test("a sponsor cannot use an authorization for all chains, and the base ledger takes none", async () => {
  const account = privateKeyToAccount(generatePrivateKey());
  for (const [chain, signedChainId, expected] of [
    [source, 0, /authorization 0 has chain id 0/],
    [network.base, network.base.chainId, /base ledger has no contracts/],
  ] as const) {
    const wallet = createWallet(network, chain);
    const authorizationList = [
      await account.signAuthorization({ address: delegate, chainId: signedChainId, nonce: 0 }),
    ];
    const request = { to: account.address, authorizationList };
    await assert.rejects(wallet.estimateGas(request), expected);
    const raw = await wallet.signTransaction(await wallet.prepareTransactionRequest({ ...request, gas: 100_000n }));
    await assertError(chain.rpcUrls[0], -32000, expected, "eth_sendRawTransaction", raw);
  }
});

test("ethers sets and clears a delegation", async (context) => {
  const provider = new JsonRpcProvider(url, undefined, { cacheTimeout: -1 });
  context.after(() => provider.destroy());
  const [wallet, recipient] = [new Wallet((await createFundedAccount()).privateKey, provider), createAddress()];
  for (const [address, expected] of [
    [delegate, designator],
    [zeroAddress, "0x"],
  ]) {
    const authorizationList = [await wallet.authorize({ address, nonce: (await wallet.getNonce()) + 1 })];
    const request = { type: 4, to: wallet.address, data: encodeScript(recipient, 1n), authorizationList };
    const receipt = (await (await wallet.sendTransaction(request)).wait())!;
    assert.equal((await receipt.getTransaction()).authorizationList![0].address.toLowerCase(), address);
    assert.equal(await provider.getCode(wallet.address), expected);
  }
  assert.equal(await provider.getBalance(recipient), 1n);
});

test("cast delegates and replays, and the command line then pays that wallet and withdraws from it", async () => {
  const [runTool, recipient] = [createForgeProject(join(directory, "forge"), []), createAddress()];
  const { address, privateKey } = network.accounts[2];
  const options = ["--auth", delegate, "--private-key", privateKey, "--json"];
  const receipt = JSON.parse(await runTool(source, "cast", "send", address, encodeScript(recipient, 7n), ...options));
  assert.deepEqual([receipt.type, receipt.status], ["0x4", "0x1"]);
  assert.equal(await runTool(source, "cast", "code", address), designator);
  assert.equal(await sponsor.getBalance({ address: recipient }), 7n);
  const replay = await runTool(source, "cast", "run", receipt.transactionHash, "--evm-version", "osaka");
  assert.match(replay, /Transaction successfully executed/);
  await Promise.all([
    runCommand("send", "--from", destination.name, "--to", source.name, "--recipient", address, "--amount", "1 ETH"),
    runCommand("withdraw", "--from", source.name, "--amount", "1 USDC", "--account", "2"),
  ]);
});

test("a delegation is forced without any sequencer, and the audit replays everything", async (context) => {
  const account = privateKeyToAccount(generatePrivateKey());
  const authorizationList = [await account.signAuthorization({ address: delegate, chainId, nonce: 0 })];
  const raw = await sponsor.signTransaction(
    await sponsor.prepareTransactionRequest({ to: delegate, authorizationList }),
  );
  signalRole("sequencer", "SIGSTOP");
  context.after(() => signalRole("sequencer", "SIGCONT"));
  const [ledger, data] = [
    createWallet(network, network.base),
    await getResult(url, "interlane_encodeForcedTransaction", raw),
  ];
  await waitForSuccess(ledger, await ledger.sendTransaction({ to: gatewayAddress, data }));
  await waitUntil("the delegation", async () => (await sponsor.getCode({ address: account.address })) === designator);
  await runCommand("audit");
});
