/** `interlane deploy-standard` with the published packages, whose contracts unmodified viem and Alto then use. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import {
  concat,
  createPublicClient,
  encodeFunctionData,
  erc20Abi,
  http,
  pad,
  parseAbi,
  zeroAddress,
  type Address,
} from "viem";
import {
  createBundlerClient,
  entryPoint07Address,
  entryPoint08Address,
  toSimple7702SmartAccount,
} from "viem/account-abstraction";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { mainnet } from "viem/chains";
import { gatewayAbi, gatewayAddress, interlaneActions } from "../src/index.js";
import { findBasePort, interlaneBinary, repositoryRoot, runProgram, startDevnet, waitUntil } from "./support/devnet.js";
import { getResult } from "./support/rpc.js";
import { createWallet, waitForSuccess } from "./support/wallet.js";

const PERMIT2 = "0x000000000022D473030F116dDEE9F6B43aC78BA3";
const SAFE_L2 = "0x29fcB43b46531BcA003ddC8FCB67FFE91900C762";
const SAFE_PROXY_FACTORY = "0x4e1DCf7AD4e460CfD30791CCC4F9c8a4f820ec67";
const CONTRACT_COUNT = 14;

const modules = join(repositoryRoot, "sdk/typescript/node_modules");
/** `scripts/install-tools.sh` downloads them. */
const packages = join(modules, ".standard-contracts");
const { network, networkPath } = await startDevnet("--rollups", "2");
const [source, destination] = network.rollups;
const wallet = createWallet(network, source).extend(interlaneActions(network));
const [owner, token] = [wallet.account.address, network.assets[1].address];
const createAddress = () => privateKeyToAddress(generatePrivateKey());
const readBalance = (holder: Address) =>
  wallet.readContract({ address: token, abi: erc20Abi, functionName: "balanceOf", args: [holder] });

async function deployContracts(...commandLine: string[]): Promise<{ status: string; address: Address }[]> {
  const options = ["--network", networkPath, "--json"];
  return JSON.parse((await runProgram(interlaneBinary, ["deploy-standard", ...commandLine, ...options])).stdout);
}

async function sendTokens(recipient: Address, amount: bigint) {
  const args = [recipient, amount] as const;
  await waitForSuccess(
    wallet,
    await wallet.writeContract({ address: token, abi: erc20Abi, functionName: "transfer", args }),
  );
}

function encodePayment(recipient: Address, amount: bigint) {
  const args = [BigInt(destination.chainId), recipient, token, amount, 0n, 0n, "0x"] as const;
  return encodeFunctionData({ abi: gatewayAbi, functionName: "send", args });
}

/** Starts Alto with only the options that have no default, and `extraArguments`. Returns its URL. */
async function startBundler(context: TestContext, ...extraArguments: string[]) {
  const [port, privateKey] = [await findBasePort(), network.accounts[3].privateKey];
  const options = [
    ["--rpc-url", source.rpcUrls[0], "--port", String(port)],
    ["--entrypoints", `${entryPoint07Address},${entryPoint08Address}`],
    ["--executor-private-keys", privateKey, "--utility-private-key", privateKey],
  ];
  const child = spawn(join(modules, ".bin/alto"), [...options.flat(), ...extraArguments], { stdio: "ignore" });
  const [exit, url] = [once(child, "exit"), `http://127.0.0.1:${port}`];
  context.after(() => child.kill("SIGKILL") && exit);
  await waitUntil("Alto", () => {
    assert.equal(child.exitCode, null, "Alto exited");
    return getResult(url, "eth_supportedEntryPoints").catch(() => null);
  });
  return url;
}

const deployments = await deployContracts(packages);
// Two nodes have confirmed each receipt, which need not include the one that these tests use.
for (const { address } of deployments) await waitUntil(`the code of ${address}`, () => wallet.getCode({ address }));

test("the command deploys on every rollup, a rerun on none, and an input without bytecode is named", async () => {
  assert.deepEqual(
    deployments.map(({ status }) => status),
    Array(2 * CONTRACT_COUNT).fill("deployed"),
  );
  const rerun = await deployContracts(
    join(packages, "account-abstraction-contracts-0.7.0.tgz"),
    "--chain",
    source.name,
  );
  assert.deepEqual(
    rerun.map(({ address, status }) => [address, status]),
    [[entryPoint07Address.toLowerCase(), "present"]],
  );
  await assert.rejects(deployContracts(networkPath), /download it with: npm pack @account-abstraction/);
  await assert.rejects(deployContracts(packages, "--chain", network.base.name), /base ledger has no contracts/);
});

test("viem's multicall works at its usual address", async () => {
  const contracts = [{ address: token, abi: erc20Abi, functionName: "balanceOf", args: [owner] }] as const;
  const multicallAddress = mainnet.contracts.multicall3.address;
  assert.deepEqual(await wallet.multicall({ contracts, multicallAddress, allowFailure: false }), [
    await readBalance(owner),
  ]);
});

test("a Safe from the usual factory pays another rollup", async () => {
  const abi = parseAbi([
    "function createProxyWithNonce(address singleton, bytes initializer, uint256 salt) returns (address)",
    "function setup(address[] owners, uint256 threshold, address, bytes, address, address, uint256, address)",
    "function execTransaction(address to, uint256 value, bytes data, uint8, uint256, uint256, uint256, address, address, bytes signatures)",
  ]);
  const setup = encodeFunctionData({
    abi,
    functionName: "setup",
    args: [[owner], 1n, zeroAddress, "0x", zeroAddress, zeroAddress, 0n, zeroAddress],
  });
  const creation = {
    address: SAFE_PROXY_FACTORY,
    abi,
    functionName: "createProxyWithNonce",
    args: [SAFE_L2, setup, 0n],
  } as const;
  const { result: safe } = await wallet.simulateContract(creation);
  await waitForSuccess(wallet, await wallet.writeContract(creation));
  await sendTokens(safe, 5n);
  // An owner that sends the transaction needs no signature.
  const approval = concat([pad(owner), pad("0x"), "0x01"]);
  const args = [
    gatewayAddress,
    0n,
    encodePayment(createAddress(), 5n),
    0,
    0n,
    0n,
    0n,
    zeroAddress,
    zeroAddress,
    approval,
  ] as const;
  const hash = await wallet.writeContract({ address: safe, abi, functionName: "execTransaction", args });
  assert.equal((await wallet.waitForMessageOutcome({ hash })).status, "executed");
});

test("a signature for Permit2 pays on its own rollup only", async () => {
  const abi = parseAbi([
    "struct TokenPermissions { address token; uint256 amount; }",
    "struct Permit { TokenPermissions permitted; uint256 nonce; uint256 deadline; }",
    "function permitTransferFrom(Permit permit, (address to, uint256 amount) transfer, address owner, bytes signature)",
    "error InvalidSigner()",
  ]);
  const [permit, recipient] = [{ permitted: { token, amount: 9n }, nonce: 0n, deadline: 2n ** 48n }, createAddress()];
  const signature = await wallet.signTypedData({
    domain: { name: "Permit2", chainId: source.chainId, verifyingContract: PERMIT2 },
    types: {
      TokenPermissions: [
        { name: "token", type: "address" },
        { name: "amount", type: "uint256" },
      ],
      PermitTransferFrom: [
        { name: "permitted", type: "TokenPermissions" },
        { name: "spender", type: "address" },
        { name: "nonce", type: "uint256" },
        { name: "deadline", type: "uint256" },
      ],
    },
    primaryType: "PermitTransferFrom",
    message: { ...permit, spender: network.accounts[1].address },
  });
  const approval = { address: token, abi: erc20Abi, functionName: "approve", args: [PERMIT2, 9n] } as const;
  await waitForSuccess(wallet, await wallet.writeContract(approval));
  const args = [permit, { to: recipient, amount: 9n }, owner, signature] as const;
  const transfer = { address: PERMIT2, abi, functionName: "permitTransferFrom", args } as const;
  await waitForSuccess(wallet, await createWallet(network, source, 1).writeContract(transfer));
  assert.equal(await readBalance(recipient), 9n);
  await assert.rejects(createWallet(network, destination, 1).writeContract(transfer), /InvalidSigner/);
});

// In its safe mode, Alto 0.0.20 accepts no operation of these EntryPoints from any node (journal/decisions/standard-contracts.md).
test("Alto starts and estimates with its defaults, and without its safe mode bundles a delegated wallet's payment", async (context) => {
  const key = privateKeyToAccount(generatePrivateKey());
  await waitForSuccess(wallet, await wallet.sendTransaction({ to: key.address, value: 10n ** 18n }));
  await sendTokens(key.address, 5n);
  const client = createPublicClient({ chain: wallet.chain, transport: http(), pollingInterval: 50 });
  const account = await toSimple7702SmartAccount({ client, owner: key });
  const operation = {
    calls: [{ to: gatewayAddress, data: encodePayment(createAddress(), 5n) }],
    authorization: await wallet.signAuthorization(account.authorization),
  } as const;
  const connect = (url: string) => createBundlerClient({ account, client, transport: http(url), pollingInterval: 100 });

  const { callGasLimit } = await connect(await startBundler(context)).estimateUserOperationGas(operation);
  assert.ok(callGasLimit > 21_000n, `callGasLimit ${callGasLimit}`);

  const bundler = connect(await startBundler(context, "--safe-mode", "false"));
  const { success, receipt } = await bundler.waitForUserOperationReceipt({
    hash: await bundler.sendUserOperation(operation),
  });
  assert.deepEqual([success, receipt.to], [true, entryPoint08Address]);
  assert.equal((await wallet.waitForMessageOutcome({ hash: receipt.transactionHash })).status, "executed");
});
