/** Wallets that send mixed operations through every endpoint, and a client that repeats old deliveries. */

import { setTimeout as sleep } from "node:timers/promises";
import {
  bytesToHex,
  encodeFunctionData,
  erc20Abi,
  getContractAddress,
  hexToBytes,
  keccak256,
  parseTransaction,
  toFunctionSelector,
  toHex,
  zeroAddress,
  type Hex,
} from "viem";
import { privateKeyToAccount, type PrivateKeyAccount } from "viem/accounts";
import { isPossibleAdmission } from "./admissions.js";
import type { Cluster } from "./cluster.js";
import { Random } from "./random.js";
import {
  AUTHORITY_KEY,
  ERROR_CODES,
  FILLED_SLOT_COUNT,
  GATEWAY,
  GATEWAY_ABI,
  HIGHEST_PRIORITY_FEE,
  type Endpoint,
} from "./record.js";
import type { Recorder, Request } from "./recorder.js";

const SENDERS_PER_CHAIN = 6;
const SCENARIO_ACCOUNT_INDEX = SENDERS_PER_CHAIN + 1;
const RESIGNING_ACCOUNT_INDEX = SENDERS_PER_CHAIN + 2;
const FIRST_BIDDER_INDEX = SENDERS_PER_CHAIN + 3;
const LOW_BIDDER_INDEX = FIRST_BIDDER_INDEX + 4;
const REFERENCE_PAYER_INDEX = LOW_BIDDER_INDEX + 1;
const SPONSOR_INDEX = REFERENCE_PAYER_INDEX + 1;
export const TREASURY_INDEX = SPONSOR_INDEX + 1;
const FORCE_TRANSACTION_SELECTOR = toFunctionSelector("forceTransaction(uint64,bytes)");
/** The regular fee cap, as a multiple of the minimum base fee. No scenario raises a price that far. */
const FEE_CAP_FACTOR = 16n;
/** A batch that is accepted within this time is ordered, unless the chain is overloaded (`docs/reference/rpc.md`). */
const BATCH_TIMEOUT_MS = 250;
/** Creation code of 3 kB that hashes until it is out of gas, so a few hundred transactions overload a chain. */
export const EXPENSIVE_CALL: Call = { data: `0x5b60205f20505f56${"00".repeat(3_000)}`, gas: 5_000_000n };
/** Uses all of its gas at once, so it raises the price of a chain without slowing it. */
export const GAS_BURNING_CALL: Call = { data: "0xfe", gas: 16_000_000n };
/** Creation code of 40 kB that fails at once. */
const LARGE_CALL: Call = { data: `0xfe${"00".repeat(40_000)}`, gas: 1_000_000n };
// Both recipients increment storage slot 0. The first then returns the call's selector, and the second reverts.
const RECIPIENT_CODES = ["5f546001015f5560045f5f3760205ff3", "5f546001015f555f5ffd000000000000"];
const FILL_STORAGE_CODE = `61${FILLED_SLOT_COUNT.toString(16).padStart(4, "0")}5b808055600190038060035750`;
/** Returns the creation code for 16 bytes of runtime code. */
const createInitCode = (code: string): Hex => `0x${FILL_STORAGE_CODE}6f${code}5f5260106010f3`;
/** Adds 512 keys to the state, so hashing and snapshots take long although execution does not. */
export const STORAGE_CALL: Call = { data: createInitCode(RECIPIENT_CODES[0]), gas: 12_000_000n };

export type Call = { to?: Hex; value?: bigint; data?: Hex; gas?: bigint; maxPriorityFeePerGas?: bigint };
/** The transactions that compete for one nonce, and the pool that accepted the first of them. */
type Submission = { variants: Hex[]; acceptor?: { endpoint: Endpoint; poolLossCount: number }; isOrdered?: boolean };

export class Load {
  isStopping = false;
  hasNewestRules = false;
  readonly authority = privateKeyToAccount(AUTHORITY_KEY);
  /** Transactions with a receipt, by chain id. */
  readonly confirmed = new Map<number, { raw: Hex; hash: Hex }[]>();
  /** Transactions whose nonce went to another one, by chain id. */
  readonly displacedHashes = new Map<number, Hex[]>();
  /** The transactions in the blocks that the readers have recorded. */
  readonly finalizedHashes = new Set<Hex>();
  readonly wallets: Hex[];
  readonly contracts: Hex[];
  /** The assets that scenarios have registered. */
  readonly addedAssets: Hex[] = [];
  private readonly forcedCalls: Call[] = [];
  /** The first nonce of account 0 that may lack a receipt, by chain id. */
  private readonly firstSenderNonces = new Map<number, number>();
  private readonly resignedVariants = new Map<string, Hex[]>();
  private readonly scenarioNonces = new Map<string, number>();

  constructor(
    private readonly cluster: Cluster,
    private readonly recorder: Recorder,
    private readonly seed: number,
    private readonly minBaseFee: bigint,
  ) {
    this.wallets = cluster.network.accounts.map(({ address }) => address);
    const from = this.wallets[SENDERS_PER_CHAIN];
    this.contracts = [0n, 1n].map((nonce) => getContractAddress({ from, nonce }).toLowerCase() as Hex);
    for (const chainId of cluster.chainIds) {
      this.confirmed.set(chainId, []);
      this.displacedHashes.set(chainId, []);
    }
  }

  async deployRecipients() {
    const account = privateKeyToAccount(this.cluster.network.accounts[SENDERS_PER_CHAIN].privateKey);
    const deployments = this.cluster.chainIds.slice(1).flatMap((chainId) =>
      RECIPIENT_CODES.map(async (code, nonce) => {
        const raw = await this.signCall(account, chainId, nonce, { gas: 12_000_000n, data: createInitCode(code) });
        await this.waitForReceipt(chainId, { variants: [raw] }, new Random(`${this.seed}/deploy`));
      }),
    );
    await Promise.all(deployments);
  }

  /** Resolves once `isStopping` is set and every signed nonce has a receipt. */
  async runClients() {
    const senders = this.cluster.chainIds.flatMap((chainId) =>
      Array.from({ length: SENDERS_PER_CHAIN }, (_, index) => this.runSender(chainId, index)),
    );
    const resigningSenders = this.cluster.chainIds.map((chainId) => this.runResigningSender(chainId));
    const lowBidders = this.cluster.chainIds.map((chainId) => this.runLowBidder(chainId));
    const referencePayers = this.cluster.chainIds.map((chainId) => this.runReferencePayer(chainId));
    const sponsors = this.cluster.chainIds.slice(1).map((chainId) => this.runSponsor(chainId));
    await Promise.all([
      ...senders,
      ...resigningSenders,
      ...lowBidders,
      ...referencePayers,
      ...sponsors,
      this.repeatDeliveries(),
    ]);
  }

  /** Calls `injectFault` as soon as a batch is answered. If the answer means that it is ordered, it is never resent. */
  async sendBatchBeforeFault(endpoint: Endpoint, random: Random, injectFault: () => Promise<void>) {
    const { node, chainId } = endpoint;
    const calls = Array.from({ length: 5 }, () => this.createCall(chainId, random));
    const submissions = await this.signScenarioCalls(chainId, calls);
    const exchanges = await this.submitBatch(endpoint, submissions);
    const isOrdered = exchanges.every(({ error, startMs, endMs }) => !error && endMs - startMs < BATCH_TIMEOUT_MS);
    const subject = `the batch of ${keccak256(submissions[0].variants[0])} on ${node}/${chainId}`;
    if (isOrdered) this.recorder.addEvent("ordered", subject);
    for (const submission of submissions) submission.isOrdered = isOrdered;
    await injectFault();
    await this.recorder.waitForTask(subject, this.waitForReceipts(chainId, submissions, random));
  }

  /** Sends `calls` in one batch from an account that no client uses. Returns whether each got a receipt in time. */
  async sendCalls(chainId: number, accountIndex: number, calls: Call[], random: Random): Promise<boolean> {
    const submissions = await this.signScenarioCalls(chainId, calls, accountIndex);
    await this.submitBatch(random.pickItem(this.cluster.getEndpoints(chainId)), submissions);
    const receipts = this.waitForReceipts(chainId, submissions, random);
    return this.recorder.waitForTask(`the calls of account ${accountIndex} on chain ${chainId}`, receipts);
  }

  /** Sends `call` 500 times in 5 s, and repeats refused transactions until each has a receipt. */
  async overloadChain(chainId: number, call: Call, random: Random) {
    const submissions: Submission[] = [];
    const submitMissing = async () => {
      const missing = submissions.filter((submission) => this.needsSubmission(submission)).slice(0, 40);
      if (missing.length > 0)
        await this.submitBatch(random.pickItem(this.cluster.getEndpoints(chainId)), missing, random.drawBoolean(50));
      return missing.length === 0;
    };
    for (; submissions.length < 500; await sleep(100)) {
      submissions.push(...(await this.signScenarioCalls(chainId, Array(10).fill(call))));
      void submitMissing();
    }
    await this.recorder.waitUntil(`the end of the overload of chain ${chainId}`, submitMissing);
    // A node that restarts from now on loses hundreds, and `waitForReceipts` alone resends one per finality wait.
    let hasReceipts = false;
    // On a busy machine, 500 consecutive requests alone take longer than the timeout.
    const groups = Array.from({ length: 10 }, (_, index) => submissions.slice(50 * index, 50 * (index + 1)));
    const receipts = groups.map((group) => this.waitForReceipts(chainId, group, random));
    void Promise.all(receipts).then(() => (hasReceipts = true));
    await this.recorder.waitUntil(`the backlog of chain ${chainId}`, () => submitMissing().then(() => hasReceipts));
  }

  /**
   * Sends 1.2 MB from one sender, and then a batch from new senders in order of falling fee. The chain must finalize
   * nothing until `endFault` is called.
   */
  async fillPool(endpoint: Endpoint, random: Random, endFault: () => Promise<unknown>) {
    const { node, chainId } = endpoint;
    const large = await this.signScenarioCalls(chainId, Array(30).fill(LARGE_CALL));
    const exchanges = await this.submitBatch(endpoint, large);
    if (exchanges.some(({ error }) => error?.code === ERROR_CODES.overloaded))
      this.recorder.addEvent("pool-full", node);
    const bids: Submission[] = [];
    for (const [index, maxPriorityFeePerGas] of [HIGHEST_PRIORITY_FEE, 2n, 1n, 0n].entries()) {
      const call = { ...this.createTransfer(random), maxPriorityFeePerGas };
      bids.push(...(await this.signScenarioCalls(chainId, [call], FIRST_BIDDER_INDEX + index)));
    }
    await this.submitBatch(endpoint, bids);
    await sleep(3_000);
    await endFault();
    const receipts = this.waitForReceipts(chainId, [...large, ...bids], random);
    await this.recorder.waitForTask(`the pool of ${node}/${chainId}`, receipts);
  }

  /** Sends 1,000 transactions with used nonces a second. Each costs a signature check. */
  async floodEndpoint(endpoint: Endpoint, random: Random, durationSeconds = 8) {
    const account = privateKeyToAccount(this.cluster.network.accounts[0].privateKey);
    const usedNonceCount = this.firstSenderNonces.get(endpoint.chainId) ?? 0;
    const transactions: Hex[] = [];
    for (let index = 0; index < 300 && usedNonceCount > 0; index++) {
      const call = { to: account.address, value: BigInt(index), maxPriorityFeePerGas: random.pickItem([0n, 1n, 2n]) };
      transactions.push(await this.signCall(account, endpoint.chainId, random.drawInteger(0, usedNonceCount), call));
    }
    for (let batchIndex = 0; batchIndex < 10 * durationSeconds && usedNonceCount > 0; batchIndex++, await sleep(100)) {
      const copies = Array.from({ length: 100 }, () => ({ variants: [random.pickItem(transactions)] }));
      void this.submitBatch(endpoint, copies);
    }
  }

  private signCall(account: PrivateKeyAccount, chainId: number, nonce: number, call: Call): Promise<Hex> {
    const maxFeePerGas = FEE_CAP_FACTOR * this.minBaseFee;
    return account.signTransaction({ chainId, nonce, gas: 300_000n, maxFeePerGas, ...call });
  }

  private signScenarioCalls(
    chainId: number,
    calls: Call[],
    accountIndex = SCENARIO_ACCOUNT_INDEX,
  ): Promise<Submission[]> {
    const account = privateKeyToAccount(this.cluster.network.accounts[accountIndex].privateKey);
    const key = `${chainId}/${accountIndex}`;
    const firstNonce = this.scenarioNonces.get(key) ?? 0;
    this.scenarioNonces.set(key, firstNonce + calls.length);
    return Promise.all(
      calls.map(async (call, index) => ({
        variants: [await this.signCall(account, chainId, firstNonce + index, call)],
      })),
    );
  }

  private createCall(chainId: number, random: Random): Call {
    const { chainIds, network } = this.cluster;
    if (chainId === chainIds[0] && this.forcedCalls.length > 0) return this.forcedCalls.shift()!;
    const asset = random.pickItem(network.assets).address;
    // A token amount above every balance makes the transaction revert on its source.
    const amount =
      asset !== zeroAddress && random.drawBoolean(3) ? 10n ** 20n : BigInt(random.drawInteger(1, 1_000_000));
    const value = asset === zeroAddress ? amount : 0n;
    const wallet = random.pickItem(this.wallets);
    if (random.drawBoolean(15)) {
      if (asset === zeroAddress) return { to: wallet, value };
      return {
        to: asset,
        data: encodeFunctionData({ abi: erc20Abi, functionName: "transfer", args: [wallet, amount] }),
      };
    }
    const destination = random.pickItem(chainIds.filter((id) => id !== chainId));
    const isCall = destination !== chainIds[0] && chainId !== chainIds[0] && random.drawBoolean(50);
    const recipient = isCall ? random.pickItem([this.contracts[0], ...this.contracts, wallet]) : wallet;
    const lifetimeMs = random.drawInteger(0, random.pickItem([1_000, 2_000, 8_000]));
    const deadlineMs = random.drawBoolean(50) ? BigInt(Date.now() + lifetimeMs) : 0n;
    const args = [
      BigInt(destination),
      recipient,
      asset,
      amount,
      deadlineMs,
      isCall ? 100_000n : 0n,
      isCall ? "0x01" : "0x",
    ] as const;
    return { to: GATEWAY, value, data: encodeFunctionData({ abi: GATEWAY_ABI, functionName: "send", args }) };
  }

  private async runSender(chainId: number, accountIndex: number) {
    const random = new Random(`${this.seed}/sender/${chainId}/${accountIndex}`);
    const account = privateKeyToAccount(this.cluster.network.accounts[accountIndex].privateKey);
    const pickEndpoint = () => random.pickItem(this.cluster.getEndpoints(chainId));
    const sendCopy = (raw: Hex) => void this.recorder.sendRequest(pickEndpoint(), "eth_sendRawTransaction", raw);
    const signNonce = (nonce: number) =>
      this.signCall(account, chainId, nonce, {
        ...this.createCall(chainId, random),
        maxPriorityFeePerGas: random.pickItem([0n, 0n, 1n, 2n]),
      });
    for (let nonce = 0; !this.isStopping; await sleep(random.drawInteger(0, 600))) {
      const submissions: Submission[] = [];
      const endpoint = pickEndpoint();
      const mode = random.pickItem(["single", "single", "single", "batch", "gap"]);
      for (const endNonce = nonce + random.drawInteger(1, 5); nonce < endNonce;) {
        const raw = await signNonce(nonce);
        const submission: Submission = { variants: random.drawBoolean(5) ? [raw, await signNonce(nonce)] : [raw] };
        submissions.push(submission);
        nonce++;
        submission.variants.slice(1).forEach(sendCopy);
        if (random.drawBoolean(15)) sendCopy(raw);
        if (mode === "single" && !(await this.submitTransaction(endpoint, submission))) break;
        if (chainId !== this.cluster.chainIds[0] && random.drawBoolean(4)) {
          const { result } = await this.recorder.sendRequest(endpoint, "interlane_encodeForcedTransaction", raw);
          if (result) this.forcedCalls.push({ to: GATEWAY, data: result });
        }
      }
      if (mode === "batch") await this.submitBatch(endpoint, submissions, random.drawBoolean(50));
      // Every pool holds the later nonces, and releases its copies when `waitForReceipts` submits the first one.
      if (mode === "gap" && submissions.length > 1)
        await Promise.all(
          this.cluster.getEndpoints(chainId).map((target) => this.submitBatch(target, submissions.slice(1))),
        );
      await this.waitForReceipts(chainId, submissions, random);
      if (accountIndex === 0) this.firstSenderNonces.set(chainId, nonce);
      if (random.drawBoolean(15)) sendCopy(random.pickItem(this.confirmed.get(chainId)!).raw);
    }
  }

  /** Believes each refusal, and signs another transaction with that nonce. The refused one is never sent again. */
  private async runResigningSender(chainId: number) {
    const random = new Random(`${this.seed}/resigning-sender/${chainId}`);
    const account = privateKeyToAccount(this.cluster.network.accounts[RESIGNING_ACCOUNT_INDEX].privateKey);
    for (let nonce = 0; !this.isStopping; nonce++) {
      const submission: Submission = { variants: [] };
      // Error 6 must leave nothing in the pool that executes once the gap closes.
      for (let offset = random.drawBoolean(10) ? 1 : 0; ; offset = 0, await sleep(300)) {
        const raw = await this.signCall(account, chainId, nonce + offset, this.createTransfer(random));
        const endpoint = random.pickItem(this.cluster.getEndpoints(chainId));
        const acceptor = { endpoint, poolLossCount: this.cluster.countPoolLosses(endpoint) };
        const request: Request =
          offset > 0 || random.drawBoolean(70)
            ? ["eth_sendRawTransactionSync", raw, random.pickItem([2_000, 3_000])]
            : ["eth_sendRawTransaction", raw];
        const exchange = await this.recorder.sendRequest(endpoint, ...request);
        this.getResignedVariants(chainId, nonce + offset).unshift(raw);
        if (!exchange.error && offset === 0) submission.acceptor = acceptor;
        if (offset === 0 && (isPossibleAdmission(exchange) || exchange.error!.code === ERROR_CODES.nonceTooLow)) break;
      }
      submission.variants = this.getResignedVariants(chainId, nonce);
      await this.waitForReceipt(chainId, submission, random);
    }
  }

  /**
   * Sends each transfer once, with a fee cap within 5% of the base fee, so that some are refused or dropped. Its last
   * ones have the regular cap, so that nothing of it stays in a pool.
   */
  private async runLowBidder(chainId: number) {
    const random = new Random(`${this.seed}/low-bidder/${chainId}`);
    const account = privateKeyToAccount(this.cluster.network.accounts[LOW_BIDDER_INDEX].privateKey);
    for (let signedNonce = -1; ;) {
      const endpoint = random.pickItem(this.cluster.getEndpoints(chainId));
      const [{ result: count }, { result: baseFee }] = await this.recorder.sendBatch(endpoint, [
        ["eth_getTransactionCount", account.address.toLowerCase(), "latest"],
        ["eth_baseFee"],
      ]);
      if (this.isStopping && Number(count) > signedNonce) return;
      if (!count || !baseFee) {
        await sleep(500);
        continue;
      }
      signedNonce = Math.max(signedNonce, Number(count));
      const feeCap = this.isStopping
        ? FEE_CAP_FACTOR * this.minBaseFee
        : (BigInt(baseFee) * BigInt(random.drawInteger(990, 1_050))) / 1_000n;
      const { to, value } = this.createTransfer(random);
      const raw = await account.signTransaction({
        chainId,
        nonce: Number(count),
        gas: 21_000n,
        to,
        value,
        ...(random.drawBoolean(30) && !this.isStopping
          ? { gasPrice: feeCap || 1n }
          : { maxFeePerGas: feeCap || 1n, maxPriorityFeePerGas: random.pickItem([0n, 1n]) }),
      });
      await this.recorder.sendRequest(endpoint, "eth_sendRawTransaction", raw);
      await sleep(random.drawInteger(200, 1_000));
      await this.recorder.sendRequest(endpoint, "interlane_getTransactionStatus", keccak256(raw));
    }
  }

  /** Signs its recent references again with new nonces, before and after their expiry, as a payer without a journal does. */
  private async runReferencePayer(chainId: number) {
    const random = new Random(`${this.seed}/reference-payer/${chainId}`);
    const { chainIds, network } = this.cluster;
    const account = privateKeyToAccount(network.accounts[REFERENCE_PAYER_INDEX].privateKey);
    const expiries: bigint[] = [];
    const createPayout = (destination: number) => {
      if (expiries.length === 0 || random.drawBoolean(70))
        expiries.push(BigInt(Date.now() + random.drawInteger(-200, random.pickItem([400, 5_000, 20_000]))));
      const number = Math.max(1, expiries.length - random.pickItem([0, 0, 0, random.drawInteger(1, 60)]));
      return {
        destination: BigInt(destination),
        recipient: random.pickItem(this.wallets),
        asset: random.pickItem(network.assets).address,
        amount: BigInt(random.drawInteger(1, 1_000_000)),
        referenceId: toHex(number, { size: 32 }),
        expiryMs: expiries[number - 1],
      };
    };
    const createCall = (): Call => {
      const isList = random.drawBoolean(30);
      const payouts = isList ? [chainId, chainId].map(createPayout) : [createPayout(random.pickItem(chainIds))];
      const [{ destination, recipient, asset, amount, referenceId, expiryMs }] = payouts;
      const deadlineMs = Number(destination) !== chainId && random.drawBoolean(30) ? BigInt(Date.now() + 500) : 0n;
      const args = [destination, recipient, asset, amount, deadlineMs, 0n, "0x", 0n, referenceId, expiryMs] as const;
      const data = isList
        ? encodeFunctionData({ abi: GATEWAY_ABI, functionName: "sendPayouts", args: [payouts] })
        : encodeFunctionData({ abi: GATEWAY_ABI, functionName: "sendWithReference", args });
      const value = payouts.reduce((sum, payout) => sum + (payout.asset === zeroAddress ? payout.amount : 0n), 0n);
      return { to: GATEWAY, value, data };
    };
    for (let nonce = 0; !this.isStopping; nonce++) {
      const raw = await this.signCall(account, chainId, nonce, createCall());
      await this.waitForReceipt(chainId, { variants: [raw] }, random);
    }
  }

  /** Sets and clears the authority's delegation, also with used and future nonces, and calls the authority each time. */
  private async runSponsor(chainId: number) {
    const random = new Random(`${this.seed}/sponsor/${chainId}`);
    const account = privateKeyToAccount(this.cluster.network.accounts[SPONSOR_INDEX].privateKey);
    while (!this.hasNewestRules && !this.isStopping) await sleep(200);
    for (let nonce = 0, authorityNonce = 0; !this.isStopping; nonce++) {
      const authorizationList = [];
      for (let count = random.drawInteger(1, 3); count > 0; count--) {
        const address = random.pickItem([...this.contracts, zeroAddress]);
        const signedNonce = Math.max(0, authorityNonce + random.pickItem([0, 0, 0, -1, 1]));
        authorizationList.push(await this.authority.signAuthorization({ address, chainId, nonce: signedNonce }));
        if (signedNonce === authorityNonce) authorityNonce++;
      }
      const call = { to: this.authority.address, data: "0x01" as const, authorizationList };
      await this.waitForReceipt(chainId, { variants: [await this.signCall(account, chainId, nonce, call)] }, random);
    }
  }

  private getResignedVariants(chainId: number, nonce: number): Hex[] {
    const key = `${chainId}/${nonce}`;
    return this.resignedVariants.get(key) ?? this.resignedVariants.set(key, []).get(key)!;
  }

  private createTransfer(random: Random): Call {
    return { to: random.pickItem(this.wallets), value: BigInt(random.drawInteger(1, 1_000_000_000)) };
  }

  private async submitTransaction(endpoint: Endpoint, submission: Submission): Promise<boolean> {
    const acceptor = { endpoint, poolLossCount: this.cluster.countPoolLosses(endpoint) };
    const { error } = await this.recorder.sendRequest(endpoint, "eth_sendRawTransaction", submission.variants[0]);
    if (!error) submission.acceptor = acceptor;
    return !error;
  }

  private async submitBatch(endpoint: Endpoint, submissions: Submission[], isList = false) {
    const acceptor = { endpoint, poolLossCount: this.cluster.countPoolLosses(endpoint) };
    const transactions = submissions.map(({ variants }) => variants[0]);
    const exchanges = await (isList
      ? this.recorder.sendTransactionList(endpoint, transactions)
      : this.recorder.sendBatch(
          endpoint,
          transactions.map((raw) => ["eth_sendRawTransaction", raw]),
        ));
    for (const [index, { error }] of exchanges.entries()) {
      if (!error || error.code === ERROR_CODES.nonceTooLow) submissions[index].acceptor = acceptor;
    }
    return exchanges;
  }

  /** Only the loss of the accepting pool needs a resend, so a transaction that a live node drops never resolves. */
  private needsSubmission({ acceptor, isOrdered }: Submission): boolean {
    return !isOrdered && (!acceptor || acceptor.poolLossCount !== this.cluster.countPoolLosses(acceptor.endpoint));
  }

  /** A pool drops a transaction that forces an item into a frozen rollup, and its sender must send it again. */
  private async checkForFreezeDrop(endpoint: Endpoint, submission: Submission) {
    const [raw] = submission.variants;
    const { result } = await this.recorder.sendRequest(endpoint, "interlane_getTransactionStatus", keccak256(raw));
    if (result?.reason === "chainStopped" && parseTransaction(raw).data?.startsWith(FORCE_TRANSACTION_SELECTOR))
      submission.acceptor = undefined;
  }

  private async waitForReceipts(chainId: number, submissions: Submission[], random: Random) {
    for (const submission of submissions) await this.waitForReceipt(chainId, submission, random);
  }

  private async waitForReceipt(chainId: number, submission: Submission, random: Random) {
    for (; ; await sleep(200)) {
      const endpoint = random.pickItem(this.cluster.getEndpoints(chainId));
      if (this.needsSubmission(submission)) await this.submitTransaction(endpoint, submission);
      const hashes = submission.variants.map((raw) => keccak256(raw));
      if (submission.acceptor && random.drawBoolean(30))
        void this.checkForFreezeDrop(submission.acceptor.endpoint, submission);
      // A node holds the request for an unknown hash, and a freeze leaves over a hundred refused variants.
      const exchanges = await Promise.all(
        hashes.map((hash) => this.recorder.sendRequest(endpoint, "eth_getTransactionReceipt", hash)),
      );
      for (const [index, hash] of hashes.entries()) {
        const { result, error } = exchanges[index];
        if (!result && !(error?.code === ERROR_CODES.pruned && this.finalizedHashes.has(hash))) continue;
        this.displacedHashes.get(chainId)!.push(...hashes.filter((other) => other !== hash));
        return void this.confirmed.get(chainId)!.push({ raw: submission.variants[index], hash });
      }
    }
  }

  /** Submits proved ranges again: unchanged, with one bit flipped, or to another chain. */
  private async repeatDeliveries() {
    const random = new Random(`${this.seed}/deliveries`);
    const pickEndpoint = (chainId: number) => random.pickItem(this.cluster.getEndpoints(chainId));
    const nextIndexes = new Map<string, number>();
    for (; !this.isStopping; await sleep(100)) {
      const [producer, consumer, otherChain] = random.shuffleItems(this.cluster.chainIds);
      const queue = random.pickItem(["messages", "returns"]);
      const key = `${producer}/${consumer}/${queue}`;
      const start = Math.max(0, (nextIndexes.get(key) ?? 0) - random.drawInteger(0, 4));
      const count = random.drawInteger(1, 24);
      const { result } = await this.recorder.sendRequest(
        pickEndpoint(producer),
        "interlane_getDeliveryProof",
        consumer,
        queue,
        start,
        count,
      );
      if (!result) continue;
      nextIndexes.set(key, start + count);
      const bytes = hexToBytes(result);
      if (random.drawBoolean(25)) bytes[random.drawInteger(0, bytes.length)] ^= 1;
      const method = random.pickItem(["interlane_submitDelivery", "interlane_forceDelivery"]);
      void this.recorder.sendRequest(
        pickEndpoint(random.drawBoolean(10) ? otherChain : consumer),
        method,
        bytesToHex(bytes),
      );
    }
  }
}
