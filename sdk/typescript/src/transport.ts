/** A viem transport that believes no single endpoint while another one answers. */

import {
  custom,
  maxUint256,
  numberToHex,
  RpcRequestError,
  zeroAddress,
  type Address,
  type Hash,
  type Hex,
  type RpcTransactionReceipt,
  type Transport,
} from "viem";
import { fetchAgreedResult, fetchAnswer, REPEATED_SEND_CODE, UNCONFIRMED_CODE } from "./agreement.js";
import { Endpoints } from "./endpoints.js";
import { checkEqual, EndpointError, TimeoutError } from "./errors.js";
import { LightClient } from "./light-client.js";
import { fetchLogs } from "./logs.js";
import { findChainEntry, getFinalityWaitMs, type ChainSelector, type NetworkFile } from "./network.js";
import { TransactionOutbox } from "./outbox.js";
import { decodeTransaction } from "./payment.js";
import { getTimeoutMs, pollUntilFound } from "./polling.js";
import { getValidatorEpochs } from "./validator-epochs.js";

const METHOD_NOT_SUPPORTED_CODE = -32004;
/** With any salt, this stays below a transaction's limit of 16,777,216. */
const MAX_SALTED_GAS = 16_000_000n;

function createRpcError(endpoints: Endpoints, method: string, code: number, message: string, data?: unknown) {
  return new RpcRequestError({
    body: { method },
    error: { code, message, data },
    url: `chain ${endpoints.entry.chainId}`,
  });
}

/** Returns the hash of `raw`, which is computed here. Every error names it too, because a node may have kept the bytes. */
async function sendRawTransaction(endpoints: Endpoints, raw: Hex): Promise<Hash> {
  const [outbox, transaction] = [new TransactionOutbox(endpoints), await decodeTransaction(raw)];
  const submission = await outbox.submitOnce(transaction);
  if (!submission) {
    const message = `repeated send: transaction ${transaction.hash} has already been sent, and executes only once; concurrent sends need viem's nonceManager`;
    throw createRpcError(endpoints, "eth_sendRawTransaction", REPEATED_SEND_CODE, message, transaction.hash);
  }
  if (submission.isAdmitted) {
    outbox.addAcknowledged(transaction);
    return transaction.hash;
  }
  outbox.releaseNonce(transaction);
  const { cause } = submission;
  const [code, reason] =
    cause instanceof RpcRequestError ? [cause.code, cause.details] : [UNCONFIRMED_CODE, cause.message];
  const message = `${reason} (transaction ${transaction.hash} can execute until nonce ${transaction.nonce} is used)`;
  throw createRpcError(endpoints, "eth_sendRawTransaction", code, message, transaction.hash);
}

function createLightClient({ network }: Endpoints): LightClient {
  return new LightClient(network.genesis, getValidatorEpochs(network));
}

function fetchReceipt(endpoints: Endpoints, hash: Hash): Promise<RpcTransactionReceipt | null> {
  const checkProof = async (receipt: RpcTransactionReceipt | null) => {
    if (receipt === null) return;
    const lightClient = createLightClient(endpoints);
    const verify = (proof: Hex) => lightClient.verifyTransaction(proof, endpoints.entry.chainId, hash);
    const [proved] = await endpoints.fetchVerified("interlane_getTransactionProof", [hash], verify);
    const formatLogs = (logs: { address: Hex; topics: Hex[]; data: Hex }[]) =>
      JSON.stringify(logs.map(({ address, topics, data }) => [address.toLowerCase(), topics, data]));
    checkEqual("receipt status", proved.isSuccess ? "0x1" : "0x0", receipt.status);
    checkEqual("receipt logs", formatLogs(proved.logs), formatLogs(receipt.logs));
  };
  const isNonceUnused = async () => {
    const transaction = await new TransactionOutbox(endpoints).findTransaction(hash);
    if (!transaction) return false;
    const [{ sender, nonce }, lightClient] = [transaction, createLightClient(endpoints)];
    const verify = (proof: Hex) => lightClient.verifyAccount(proof, endpoints.entry.chainId, sender);
    const accounts = await endpoints.fetchVerified("interlane_getBalanceProof", [sender, zeroAddress], verify, 2);
    return accounts.every((account) => account.nonce <= nonce);
  };
  const isNullProved = () => isNonceUnused().catch(() => false);
  return fetchAgreedResult(endpoints, "eth_getTransactionReceipt", [hash], checkProof, isNullProved);
}

async function sendAndWait(endpoints: Endpoints, raw: Hex, timeout?: Hex | number): Promise<RpcTransactionReceipt> {
  const hash = await sendRawTransaction(endpoints, raw).catch(async (error) => {
    // After this code viem's `nonceManager` keeps the nonce, so only these bytes can fill it.
    if (error.code === UNCONFIRMED_CODE) new TransactionOutbox(endpoints).addAcknowledged(await decodeTransaction(raw));
    throw error;
  });
  const finalityWaitMs = getFinalityWaitMs(endpoints.network.genesis);
  const timeoutMs = getTimeoutMs(Number(timeout) > 0 ? { timeoutMs: Number(timeout) } : {}, finalityWaitMs);
  const options = { subject: `receipt of transaction ${hash}`, intervalMs: finalityWaitMs / 2, timeoutMs };
  return pollUntilFound(() => fetchReceipt(endpoints, hash), options).catch((error: TimeoutError) => {
    const message = `${error.message}; transaction ${hash} can still execute`;
    throw createRpcError(endpoints, "eth_sendRawTransactionSync", UNCONFIRMED_CODE, message, hash);
  });
}

/** The endpoints that answer may lack the sender's last transaction. With its nonce, an equal one has equal bytes. */
async function fetchPendingNonce(endpoints: Endpoints, sender: Address): Promise<Hex> {
  const readMs = performance.now();
  const reported = Number(await fetchAgreedResult(endpoints, "eth_getTransactionCount", [sender, "pending"]));
  return numberToHex(await new TransactionOutbox(endpoints).findUnusedNonce(sender, reported, readMs));
}

/** Returns how far the limit `name` of `filled` can rise before `balance` no longer covers the transaction. */
function computeHeadroom(request: any, filled: any, name: string, balance: bigint): bigint {
  const [gas, feeCap] = [BigInt(filled.gas), BigInt(filled.maxFeePerGas ?? filled.gasPrice)];
  // viem multiplies a fee cap that the caller has not set by 1.2.
  const percent = request.maxFeePerGas || request.gasPrice ? 100n : 120n;
  const budget = ((balance - BigInt(request.value ?? 0)) * 100n) / percent;
  if (budget <= gas * feeCap || gas * feeCap === 0n) return 0n;
  return name === "gas" ? budget / feeCap - gas : budget / gas - feeCap;
}

/** Returns `request` with the median gas estimate and price in place of the limits that it lacks. */
async function addMedianLimits(endpoints: Endpoints, request: any): Promise<object> {
  const [gas, gasPrice] = await Promise.all([
    request.gas ?? fetchAgreedResult(endpoints, "eth_estimateGas", [request]),
    fetchAgreedResult(endpoints, "eth_gasPrice"),
  ]);
  const isLegacy = request.gasPrice || (Number(request.type) < 2 && !request.maxFeePerGas);
  const maxFeePerGas = numberToHex(BigInt(gasPrice) + BigInt(request.maxPriorityFeePerGas ?? 0));
  return { ...(isLegacy ? { gasPrice } : { maxFeePerGas }), ...request, gas };
}

/**
 * Fills a transaction. Another process can get the same nonce, and equal bytes would share a receipt. A node's
 * "repeated send" cannot show that, because a lying endpoint can cause it. So one limit gets this process's salt, as
 * far as the balance covers it.
 */
async function fillTransaction(endpoints: Endpoints, [fields, ...others]: any[]): Promise<unknown> {
  const request = { ...fields, nonce: fields.nonce ?? (await fetchPendingNonce(endpoints, fields.from)) };
  if (!fields.nonce) new TransactionOutbox(endpoints).addFill(fields.from, Number(request.nonce), fields);
  const fillRequest = (request: object) => fetchAgreedResult(endpoints, "eth_fillTransaction", [request, ...others]);
  const [filled, balance] = await Promise.all([
    // Endpoints quote different fees while the price moves. After an error, viem would fill the transaction unsalted.
    fillRequest(request).catch(async (error) => {
      if (!(error instanceof EndpointError)) throw error;
      return fillRequest(await addMedianLimits(endpoints, request));
    }),
    // Endpoints can disagree on a busy account's balance, which must not fail its transaction.
    fetchAgreedResult(endpoints, "eth_getBalance", [fields.from, "latest"]).then(BigInt, () => maxUint256),
  ]);
  const canSalt = (name: string) =>
    !request[name] && filled.tx[name] && (name !== "gas" || BigInt(filled.tx.gas) <= MAX_SALTED_GAS);
  const name = ["gas", "maxFeePerGas"].find(canSalt);
  if (!name) return filled;
  const salt = new TransactionOutbox(endpoints).salt % (computeHeadroom(request, filled.tx, name, balance) + 1n);
  const { gas, gasPrice, maxFeePerGas } = filled.tx;
  const limits = { gas, ...(maxFeePerGas ? { maxFeePerGas } : { gasPrice }) };
  return fillRequest({ ...request, ...limits, [name]: numberToHex(BigInt(filled.tx[name]) + salt) });
}

async function routeRequest(endpoints: Endpoints, method: string, params: any[]): Promise<unknown> {
  if (method === "eth_sendRawTransaction") return sendRawTransaction(endpoints, params[0]);
  if (method === "eth_sendRawTransactionSync") return sendAndWait(endpoints, params[0], params[1]);
  if (method === "eth_getTransactionReceipt") return fetchReceipt(endpoints, params[0]);
  if (method === "eth_getLogs") return fetchLogs(endpoints, params);
  if (method === "eth_getTransactionCount" && params[1] === "pending") return fetchPendingNonce(endpoints, params[0]);
  if (method === "eth_fillTransaction" && params[0]?.from) return fillTransaction(endpoints, params);
  // viem's `watchEvent` and `watchContractEvent` then poll `eth_getLogs`.
  if (method.includes("Filter")) {
    const message = "a filter lives on one node, whose answers cannot be checked; use eth_getLogs";
    throw createRpcError(endpoints, method, METHOD_NOT_SUPPORTED_CODE, message);
  }
  if (method.startsWith("eth_") && method !== "eth_syncing") return fetchAgreedResult(endpoints, method, params);
  // The other methods return a proof, or describe the node that answers.
  const [{ result, error }] = await endpoints.query({
    subject: method,
    fetchReply: (connection) => fetchAnswer(connection, method, params),
    countMissing: (answers) => 1 - answers.length,
  });
  if (error) throw error;
  return result;
}

export function createChainTransport(endpoints: Endpoints): Transport {
  return custom({ request: ({ method, params }) => routeRequest(endpoints, method, params ?? []) });
}

/** Returns a viem transport that hedges between all endpoints of a chain, and returns what two of them agree on. */
export function createTransport(network: NetworkFile, selector: ChainSelector): Transport {
  return createChainTransport(new Endpoints(network, findChainEntry(network, selector)));
}
