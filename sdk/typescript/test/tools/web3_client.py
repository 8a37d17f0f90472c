"""Sends, deploys, calls and reads logs with unmodified web3.py. Arguments: network.json and the artifacts directory."""

import json
import sys
from pathlib import Path

from web3 import Web3
from web3.exceptions import ContractCustomError
from web3.middleware import SignAndSendRawMiddlewareBuilder

network = json.loads(Path(sys.argv[1]).read_text())
NATIVE_ASSET = network["assets"][0]["address"]


def read_artifact(name):
    return json.loads(Path(sys.argv[2], f"{name}.json").read_text())


def connect_wallet(chain):
    client = Web3(Web3.HTTPProvider(chain["rpcUrls"][0]))
    account = client.eth.account.from_key(network["accounts"][2]["privateKey"])
    client.middleware_onion.inject(SignAndSendRawMiddlewareBuilder.build(account), layer=0)
    client.eth.default_account = account.address
    return client.eth


source, destination = map(connect_wallet, network["rollups"][:2])
owner = source.default_account
artifact = read_artifact("Rewards")
deployment = destination.contract(abi=artifact["abi"], bytecode=artifact["bytecode"]).constructor().transact()
address = destination.wait_for_transaction_receipt(deployment).contractAddress
rewards = destination.contract(address, abi=artifact["abi"])

gateway = source.contract(network["gateway"], abi=read_artifact("IGateway")["abi"])
payload = bytes(12) + Web3.to_bytes(hexstr=owner)
send = gateway.functions.send(destination.chain_id, address, NATIVE_ASSET, 9, 0, 100_000, payload)
receipt = source.wait_for_transaction_receipt(send.transact({"value": 9}))
[queued] = gateway.events.MessageQueued().get_logs(block_hash=receipt.blockHash)
delivery = destination.wait_for_transaction_receipt(queued.args.messageId)
assert delivery.status == 1
assert destination.get_block(delivery.blockNumber, full_transactions=True).transactions[0].to == address
assert rewards.functions.balances(owner, NATIVE_ASSET).call() == 9
assert [event.args.amount for event in rewards.events.Rewarded().get_logs(from_block=0)] == [9]

try:
    send.call({"value": 8})
except ContractCustomError as error:
    assert error.data.startswith(Web3.keccak(text="ValueMismatch(uint256,uint256)")[:4].to_0x_hex())
else:
    raise AssertionError("expected ValueMismatch")
print("passed")
