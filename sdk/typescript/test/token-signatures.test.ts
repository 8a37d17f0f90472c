/** A recipient without gas spends a registered token, with unmodified viem, ethers, cast and forge. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { Contract, JsonRpcProvider, Signature, TypedDataEncoder, Wallet } from "ethers";
import { erc20Abi, keccak256, maxUint256, parseSignature, toHex, type Address } from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { gatewayAbi, gatewayAddress } from "../src/index.js";
import { readArtifact, startDevnet, waitUntil } from "./support/devnet.js";
import { createForgeProject } from "./support/tools.js";
import { createWallet, deployContract, waitForSuccess } from "./support/wallet.js";

const { directory, network } = await startDevnet("--rollups", "2");
const [source, destination] = network.rollups;
const [payer, sponsor] = [createWallet(network, source), createWallet(network, destination, 1)];
const token = network.assets[1].address;
const { abi } = readArtifact("ITokenSignatures");
const runTool = createForgeProject(join(directory, "forge"), ["Sponsor.s.sol"]);

const listFields = (fields: Record<string, string>) => Object.entries(fields).map(([name, type]) => ({ name, type }));
const permitTypes = {
  Permit: listFields({ owner: "address", spender: "address", value: "uint256", nonce: "uint256", deadline: "uint256" }),
};
const transferTypes = {
  TransferWithAuthorization: listFields({
    from: "address",
    to: "address",
    value: "uint256",
    validAfter: "uint256",
    validBefore: "uint256",
    nonce: "bytes32",
  }),
};

const readBalance = (holder: Address) =>
  sponsor.readContract({ address: token, abi: erc20Abi, functionName: "balanceOf", args: [holder] });

/** Pays `recipient` 100 units of the token from the other rollup, and no gas. */
async function receivePayment(recipient: Address) {
  const args = [BigInt(destination.chainId), recipient, token, 100n, 0n, 0n, "0x"] as const;
  await waitForSuccess(
    payer,
    await payer.writeContract({ address: gatewayAddress, abi: gatewayAbi, functionName: "send", args }),
  );
  await waitUntil("the payment", () => readBalance(recipient));
  assert.equal(await sponsor.getBalance({ address: recipient }), 0n);
}

/** Returns a transfer of 60 units from `from` to a new wallet, which `privateKey` has signed. */
async function authorizeTransfer(from: Address, privateKey: `0x${string}`) {
  const { name, version, chainId } = (await sponsor.getEip712Domain({ address: token })).domain;
  const [to, validBefore] = [privateKeyToAddress(generatePrivateKey()), BigInt(Math.floor(Date.now() / 1000) + 3600)];
  const message = { from, to, value: 60n, validAfter: 0n, validBefore, nonce: keccak256(toHex(to)) };
  const signature = await privateKeyToAccount(privateKey).signTypedData({
    domain: { name, version, chainId, verifyingContract: token },
    types: transferTypes,
    primaryType: "TransferWithAuthorization",
    message,
  });
  return { to, fields: Object.values(message), signature };
}

async function assertReplay(hash: string) {
  assert.match(await runTool(destination, "cast", "run", hash), /Transaction successfully executed/);
}

test("a recipient without gas pays with an authorization from viem, once and on one chain", async () => {
  const privateKey = generatePrivateKey();
  await receivePayment(privateKeyToAddress(privateKey));
  const { to, fields, signature } = await authorizeTransfer(privateKeyToAddress(privateKey), privateKey);
  const { v, r, s } = parseSignature(signature);
  const call = { address: token, abi, functionName: "transferWithAuthorization", args: [...fields, Number(v), r, s] };
  await assert.rejects(payer.writeContract(call), /InvalidSignature/);
  const { transactionHash } = await waitForSuccess(sponsor, await sponsor.writeContract(call));
  assert.equal(await readBalance(to), 60n);
  await assert.rejects(sponsor.writeContract(call), /AuthorizationAlreadyUsed/);
  await assertReplay(transactionHash);
});

test("a recipient without gas grants a permit from ethers", async (context) => {
  const provider = new JsonRpcProvider(destination.rpcUrls[0], undefined, { cacheTimeout: -1, pollingInterval: 50 });
  context.after(() => provider.destroy());
  const [owner, spender] = [Wallet.createRandom(), new Wallet(network.accounts[2].privateKey, provider)];
  await receivePayment(owner.address as Address);
  const contract = new Contract(token, JSON.stringify([...abi, ...erc20Abi]), spender);
  const [name, version] = [await contract.name(), await contract.version()];
  const domain = { name, version, chainId: destination.chainId, verifyingContract: token };
  assert.equal(await contract.DOMAIN_SEPARATOR(), TypedDataEncoder.hashDomain(domain));

  for (const nonce of [0n, 1n]) {
    assert.equal(await contract.nonces(owner.address), nonce);
    const permit = { owner: owner.address, spender: spender.address, value: 50n, nonce, deadline: maxUint256 };
    const { v, r, s } = Signature.from(await owner.signTypedData(domain, permitTypes, permit));
    const receipt = await (await contract.permit(owner.address, spender.address, 50n, maxUint256, v, r, s)).wait();
    await (await contract.transferFrom(owner.address, spender.address, 50n)).wait();
    await assertReplay(receipt.hash);
  }
  assert.equal(await contract.balanceOf(owner.address), 0n);
});

test("a contract account without gas signs under ERC-1271, and the trace shows its check", async () => {
  const ownerKey = generatePrivateKey();
  const { address: account } = await deployContract(sponsor, "OwnedAccount", [privateKeyToAddress(ownerKey)]);
  await receivePayment(account);
  const submitTransfer = async (privateKey: `0x${string}`) => {
    const { fields, signature } = await authorizeTransfer(account, privateKey);
    const args = [...fields, `${signature}00`];
    return sponsor.writeContract({ address: token, abi, functionName: "transferWithAuthorization", args });
  };
  await assert.rejects(submitTransfer(generatePrivateKey()), /InvalidSignature/);
  const { transactionHash } = await waitForSuccess(sponsor, await submitTransfer(ownerKey));
  assert.equal(await readBalance(account), 40n);
  await assertReplay(transactionHash);
  const trace = await runTool(
    destination,
    "cast",
    "rpc",
    "debug_traceTransaction",
    transactionHash,
    '{"tracer":"callTracer"}',
  );
  const calls = JSON.parse(trace).calls.map(({ type, to }: { type: string; to: string }) => `${type} ${to}`);
  assert.deepEqual(calls, [`STATICCALL ${account.toLowerCase()}`, `CALL ${token.toLowerCase()}`]);
});

test("a forge script signs in its emulation what the token then accepts", async () => {
  const privateKey = generatePrivateKey();
  await receivePayment(privateKeyToAddress(privateKey));
  const call = ["--sig", "run(address,uint256)", token, privateKey, "--private-key", network.accounts[3].privateKey];
  const output = await runTool(destination, "forge", "script", "script/Sponsor.s.sol", "--broadcast", ...call);
  assert.match(output, /ONCHAIN EXECUTION COMPLETE & SUCCESSFUL/);
  assert.equal(await readBalance(privateKeyToAddress(privateKey)), 70n);
});
