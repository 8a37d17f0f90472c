/** Tests of unmodified ethers, web3.py, cast and forge, which use the first two rollups of a devnet. */

import assert from "node:assert/strict";
import { cpSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  AbiCoder,
  Contract,
  ContractFactory,
  JsonRpcProvider,
  Wallet,
  WebSocketProvider,
  ZeroAddress,
  type EventLog,
} from "ethers";
import { readArtifact, repositoryRoot, runProgram, type startDevnet, waitUntil } from "./devnet.js";

const packageRoot = join(repositoryRoot, "sdk/typescript");

/** Returns a function that runs forge or cast in the new directory `project`. */
export function createForgeProject(project: string, scriptNames: string[]) {
  for (const name of ["src", "examples"])
    cpSync(join(repositoryRoot, "contracts", name), join(project, name), { recursive: true });
  for (const name of scriptNames) cpSync(join(packageRoot, "test/tools", name), join(project, "script", name));
  writeFileSync(
    join(project, "foundry.toml"),
    `[profile.default]\noffline = true\nno_storage_caching = true\nsolc = '${join(packageRoot, "test/tools/solc.cjs")}'\n`,
  );
  return async (chain: { rpcUrls: string[] }, tool: string, ...toolArguments: string[]) => {
    const commandLine = [...toolArguments, "--rpc-url", chain.rpcUrls[0]];
    return (
      await runProgram(join(packageRoot, "node_modules/.bin", tool), commandLine, { cwd: project })
    ).stdout.trim();
  };
}

export function defineToolTests({ directory, network, networkPath }: Awaited<ReturnType<typeof startDevnet>>) {
  const [source, destination] = network.rollups;

  test("ethers sends, deploys, calls, reads logs and subscribes", async (context) => {
    const sourceProvider = new JsonRpcProvider(source.rpcUrls[0]);
    const destinationProvider = new WebSocketProvider(destination.rpcUrls[1].replace(/^http/, "ws"));
    context.after(() => [sourceProvider, destinationProvider].forEach((provider) => provider.destroy()));
    const wallet = new Wallet(network.accounts[1].privateKey, sourceProvider);
    const { abi, bytecode } = readArtifact("Rewards");
    const rewards = (await new ContractFactory(
      JSON.stringify(abi),
      bytecode,
      wallet.connect(destinationProvider),
    ).deploy()) as Contract;
    await rewards.waitForDeployment();
    const amounts: bigint[] = [];
    await rewards.on("Rewarded", (_buyer, _asset, amount) => amounts.push(amount));

    const gateway = new Contract(network.gateway, JSON.stringify(readArtifact("IGateway").abi), wallet);
    const payload = AbiCoder.defaultAbiCoder().encode(["address"], [wallet.address]);
    const args = [destination.chainId, rewards.target, ZeroAddress, 9, 0, 100_000, payload];
    const receipt = await (await gateway.send(...args, { value: 9 })).wait();
    assert.equal(await waitUntil("the event", () => amounts[0]), 9n);
    assert.equal(await rewards.balances(wallet.address, ZeroAddress), 9n);

    const [event] = await rewards.queryFilter(rewards.filters.Rewarded(wallet.address));
    const queued = receipt.logs.find((log: EventLog) => log.eventName === "MessageQueued");
    assert.equal((await event.getTransaction()).hash, queued.args.messageId);
    assert.equal(
      (await destinationProvider.getBlock(event.blockNumber, true))?.prefetchedTransactions[0].from,
      network.gateway,
    );
    await assert.rejects(gateway.send.staticCall(...args, { value: 8 }), /ValueMismatch/);
  });

  test("web3.py sends, deploys, calls and reads logs", async () => {
    const python = process.env.INTERLANE_PYTHON ?? join(packageRoot, ".venv/bin/python");
    const script = join(packageRoot, "test/tools/web3_client.py");
    const { stdout } = await runProgram(python, [script, networkPath, join(repositoryRoot, "contracts/artifacts")]);
    assert.equal(stdout.trim(), "passed");
  });

  test("forge deploys and runs a script, and cast sends, calls and reads logs", async () => {
    const runTool = createForgeProject(join(directory, "forge"), ["Deploy.s.sol", "Pay.s.sol"]);
    const { address: owner, privateKey } = network.accounts[3];
    const signing = ["--private-key", privateKey];

    const { deployedTo } = JSON.parse(
      await runTool(
        destination,
        "forge",
        "create",
        "examples/Rewards.sol:Rewards",
        "--broadcast",
        "--json",
        ...signing,
      ),
    );
    const payload = AbiCoder.defaultAbiCoder().encode(["address"], [owner]);
    const send = [
      "send(uint64,address,address,uint256,uint64,uint64,bytes)",
      String(destination.chainId),
      deployedTo,
      ZeroAddress,
      "9",
      "0",
      "100000",
      payload,
    ];
    assert.equal(
      JSON.parse(await runTool(source, "cast", "send", network.gateway, ...send, "--value", "9", "--json", ...signing))
        .status,
      "0x1",
    );
    const readBalance = () =>
      runTool(destination, "cast", "call", deployedTo, "balances(address,address)(uint256)", owner, ZeroAddress);
    await waitUntil("the reward", async () => (await readBalance()) === "9");
    const logs = JSON.parse(
      await runTool(destination, "cast", "logs", "--from-block", "0", "--address", deployedTo, "--json"),
    );
    assert.equal(logs.length, 1);
    assert.match(await runTool(destination, "cast", "tx", logs[0].transactionHash), /from +0x0+7786/);

    assert.match(
      await runTool(source, "forge", "script", "script/Deploy.s.sol", "--broadcast", ...signing),
      /ONCHAIN EXECUTION COMPLETE & SUCCESSFUL/,
    );

    const [token, recipient] = [network.assets[1], Wallet.createRandom().address];
    const call = ["--sig", "run(address,uint64,address)", token.address, String(destination.chainId), recipient];
    assert.match(
      await runTool(source, "forge", "script", "script/Pay.s.sol", ...call, "--broadcast", ...signing),
      /ONCHAIN EXECUTION COMPLETE & SUCCESSFUL/,
    );
    assert.equal(
      await runTool(source, "cast", "call", token.address, "balanceOf(address)(uint256)", recipient),
      String(100 * token.decimals + token.symbol.length),
    );
    await waitUntil("the payment", async () => (await runTool(destination, "cast", "balance", recipient)) === "7");
  });
}
