/** Checks base fees, messages' fees and relayers' rewards against the rules of `docs/reference/fees.md`. */

import { hexToBytes, isHex, size, zeroAddress, type Hex } from "viem";
import type { ChainModel, Message, Model, Report } from "./model.js";
import { GATEWAY, isSend, PAYEE, TARGET_GAS_PER_SECOND, type Exchange, type Setup } from "./record.js";

const DOUBLING_MS = 60_000;
const RELAYER_SHARE_PERCENT = 10n;
const LOAD_GAS_PER_BYTE = 64;
const AUTHORIZATION_GAS = 25_000;
const MAX_DELEGATE_COMPUTATION_GAS = 1_000;
const MAX_INSTRUCTION_GAS = 1_000;
/** Covers the rounding of a drain time to milliseconds, and the small changes of the target. */
const ROUNDING_MS = 2;
/** A block's anchor includes every commitment that a client saw this long before it sent the block's transaction. */
const MAX_ANCHOR_LAG_MS = 15_000;
/** `eth_baseFee` can reflect this much backlog from blocks that never become final. */
const SPECULATIVE_BACKLOG_MS = 2_000;
/** Above this count of messages between two reads of the payee, only the sum of their rewards is checked. */
const MAX_ENUMERATED_REWARDS = 12;

type Range = [minimum: number, maximum: number];

const computeCalldataGas = (data: Hex) => hexToBytes(data).reduce((gas, byte) => gas + (byte === 0 ? 4 : 16), 0);

/** Returns the part of a successful send's `gasUsed` that pays for its message. */
export function computeFeeGas(data: Hex, gasUsed: Hex): bigint {
  return BigInt(gasUsed) - BigInt(21_000 + computeCalldataGas(data) + 2_100 + 8 * size(data) + 12_000);
}

function computeReward({ fee, gas, gasLimit }: Message): bigint {
  const [share, limit] = [(fee * RELAYER_SHARE_PERCENT) / 100n, fee - (fee / gas) * gasLimit];
  return share < limit ? share : limit;
}

export class FeeCheck {
  /** The drain time after each block, by chain id. It is a range, because no answer shows a call's computation. */
  private readonly drainTimes = new Map<number, Range[]>();
  /** The most that the payee has earned in each block since the last read of its balance, by chain id. */
  private readonly unreadRewards = new Map<number, bigint[]>();
  readonly counts = { raisedBlocks: 0, raisedMessageFees: 0, paidRewards: 0 };

  constructor(
    private readonly setup: Setup,
    private readonly model: Model,
    exchanges: Exchange[],
    private readonly report: Report,
  ) {
    const sendTimes = new Map<Hex, number>();
    for (const { params, startMs } of exchanges.filter(isSend))
      sendTimes.set(params[0], Math.min(startMs, sendTimes.get(params[0]) ?? Infinity));
    for (const chain of model.chains.values()) {
      this.checkBaseFees(chain);
      this.applyRewards(chain, exchanges);
    }
    for (const message of model.messages.values())
      this.checkMessageFee(message, sendTimes.get(model.transactions.get(message.queued.transactionHash)!.raw)!);
  }

  /** Returns the values that `eth_baseFee` may have once block `number` is final. */
  getNextBaseFeeRange(chain: ChainModel, number: number): Range {
    const backlogs = this.drainTimes
      .get(chain.chainId)!
      .slice(number)
      .map(([, drainMs], index) => (drainMs === 0 ? 0 : drainMs - chain.getTimeRange(number + index)[0]));
    return [this.setup.minBaseFee, this.computeBaseFee(Math.max(0, ...backlogs) + SPECULATIVE_BACKLOG_MS)];
  }

  /** Returns how much of the fee account's balance in the replay can be the payee's at block `number`. */
  getUnreadRewards({ chainId }: ChainModel, number: number): bigint {
    return this.unreadRewards.get(chainId)![number] ?? 0n;
  }

  private computeBaseFee(backlogMs: number): number {
    return Math.floor(this.setup.minBaseFee * 2 ** (Math.max(0, backlogMs) / DOUBLING_MS));
  }

  private checkPrice(subject: string, actual: number, drainTime: Range, time: Range) {
    const minimum = this.computeBaseFee(drainTime[0] - time[1] - ROUNDING_MS);
    const maximum = this.computeBaseFee(drainTime[1] - time[0] + ROUNDING_MS);
    if (!(actual >= minimum && actual <= maximum))
      this.report("price", `${subject} is ${actual}, expected ${minimum} to ${maximum}`);
  }

  private checkBaseFees(chain: ChainModel) {
    const drainTimes: Range[] = [[0, 0]];
    for (let number = 1; number < chain.blocks.length; number++) {
      const { header, receipts } = chain.blocks[number] ?? {};
      const previous = drainTimes[number - 1];
      if (!header || !receipts) break;
      const [baseFee, time] = [Number(header.baseFeePerGas), chain.getTimeRange(number)];
      this.checkPrice(`the base fee of block ${number} of chain ${chain.chainId}`, baseFee, previous, time);
      if (baseFee > this.setup.minBaseFee) this.counts.raisedBlocks++;
      const loads = receipts.map((receipt) => this.computeLoad(receipt, baseFee));
      const advanceBound = (bound: 0 | 1) =>
        Math.max(previous[bound], time[bound]) +
        (1000 * loads.reduce((sum, load) => sum + load[bound], 0)) / TARGET_GAS_PER_SECOND;
      drainTimes.push([advanceBound(0), advanceBound(1)]);
    }
    this.drainTimes.set(chain.chainId, drainTimes);
  }

  private computeLoad(receipt: any, baseFee: number): Range {
    if (receipt.from === GATEWAY) {
      const { fee = 0n, gas = 0n, gasLimit = 0n } = this.model.messages.get(receipt.transactionHash) ?? {};
      const paidGas = Math.min(Number(gas), Math.floor(Number(fee) / baseFee));
      return [paidGas, paidGas + Number(gasLimit)];
    }
    const {
      raw = "0x",
      to,
      data = "0x",
      authorizationList = [],
    } = this.model.transactions.get(receipt.transactionHash) ?? {};
    const gasUsed = Number(receipt.gasUsed);
    const feeGas = this.model.sentMessages.get(receipt.transactionHash)?.feeGas ?? 0n;
    const load = Math.max(gasUsed - Number(feeGas), LOAD_GAS_PER_BYTE * size(raw));
    const authorizationGas = AUTHORIZATION_GAS * authorizationList.length;
    if (authorizationGas > 0) return [load + authorizationGas, load + authorizationGas + MAX_DELEGATE_COMPUTATION_GAS];
    // The gas that an invalid instruction forfeits is no computation.
    if (to || data.startsWith("0xfe")) return [load, load];
    // The other creations that fail use no storage, and run until their remaining gas pays for no instruction.
    const computationGas = gasUsed - (53_000 + computeCalldataGas(data) + 2 * Math.ceil(size(data) / 32));
    return [receipt.status === "0x1" ? load : load + computationGas - MAX_INSTRUCTION_GAS, load + computationGas];
  }

  /** The replay has derived the fee from the sender's receipt, and the balances show that the destination got it. */
  private checkMessageFee({ id, source, destination, queued, fee, feeGas, gas, gasLimit }: Message, sendMs: number) {
    const [sourceChain, destinationChain] = [source, destination].map((chainId) => this.model.chains.get(chainId)!);
    const gasPrice = BigInt(sourceChain.receipts.get(queued.transactionHash).effectiveGasPrice);
    const isOld = fee === 0n && this.model.isUpgraded;
    const expectedGas = isOld ? 21_000n + gasLimit : (fee + gasPrice - 1n) / gasPrice;
    if (feeGas !== expectedGas)
      this.report("fee", `message ${id} cost ${feeGas} gas at price ${gasPrice}, expected ${expectedGas}`);
    if (isOld) return;
    const [time, drainTimes] = [sourceChain.getTimeRange(queued.blockNumber), this.drainTimes.get(destination)!];
    const findDrainTime = (isIncluded: (number: number) => boolean) =>
      drainTimes.filter((_, number) => number === 0 || isIncluded(number)).at(-1)!;
    const [oldest] = findDrainTime(
      (number) => destinationChain.blocks[number].firstSeenMs < sendMs - MAX_ANCHOR_LAG_MS,
    );
    const [, newest] = findDrainTime((number) => destinationChain.getTimeRange(number)[0] <= time[1]);
    this.checkPrice(`the price of message ${id}`, Number(fee / gas), [oldest, newest], time);
    if (fee / gas > this.setup.minBaseFee) this.counts.raisedMessageFees++;
  }

  /**
   * No answer shows which delivery consumed a message. So between two reads, the payee must have gained the exact
   * rewards of some of the messages that were consumed, each once. The replay takes that gain from the fee account.
   */
  private applyRewards(chain: ChainModel, exchanges: Exchange[]) {
    const { finalReadMs } = this.model;
    const balances = new Map<number, bigint>();
    for (const { chainId, method, params, result, startMs } of exchanges) {
      if (chainId !== chain.chainId || method !== "eth_getBalance" || params[0] !== PAYEE || !result) continue;
      const number = isHex(params[1]) ? Number(params[1]) : startMs >= finalReadMs ? chain.blocks.length - 1 : 0;
      if (!balances.has(number)) balances.set(number, BigInt(result));
    }
    const unreadRewards = [0n];
    let [balance, rewards] = [0n, [] as bigint[]];
    for (let number = 1; number < chain.blocks.length; number++) {
      const { header, receipts = [] } = chain.blocks[number] ?? {};
      const messages = receipts.flatMap(({ transactionHash }) => this.model.messages.get(transactionHash) ?? []);
      if (this.setup.hasPayee) rewards.push(...messages.map(computeReward));
      const total = rewards.reduce((sum, reward) => sum + reward, 0n);
      unreadRewards.push(balances.has(number) ? 0n : total);
      if (!balances.has(number) || !header) continue;
      const gain = balances.get(number)! - balance;
      const isAllowed =
        rewards.length > MAX_ENUMERATED_REWARDS
          ? gain >= 0n && gain <= total
          : rewards.reduce((sums, reward) => [...sums, ...sums.map((sum) => sum + reward)], [0n]).includes(gain);
      if (!isAllowed) {
        const subject = `block ${number} of chain ${chain.chainId}`;
        this.report("reward", `the payee gained ${gain} up to ${subject}, expected a sum of some of [${rewards}]`);
      }
      if (gain > 0n) this.counts.paidRewards++;
      chain.insertChange(`${PAYEE}/${zeroAddress}`, number, gain);
      chain.insertChange(`${header.miner}/${zeroAddress}`, number, -gain);
      [balance, rewards] = [balance + gain, []];
    }
    this.unreadRewards.set(chain.chainId, unreadRewards);
  }
}
