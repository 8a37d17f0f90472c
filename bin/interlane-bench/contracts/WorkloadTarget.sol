// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

// Message statuses show string reasons without the ABI.
/* solhint-disable gas-custom-errors, gas-small-strings, reason-string */

// WorkloadTarget.hex is the deployed bytecode, compiled with the optimizer at 1,000 runs and without metadata:
//   solc --optimize --optimize-runs 1000 --via-ir --no-cbor-metadata --bin-runtime WorkloadTarget.sol

interface IGateway {
    function sendWithCallback(uint64, address, address, uint256, uint64, uint64, bytes calldata, uint64)
        external
        payable
        returns (bytes32);
    function getCurrentMessage() external view returns (bytes32, uint64, address, address, address, uint256);
}

interface IToken {
    function transfer(address, uint256) external returns (bool);
}

/// The contract that a workload's calls reach. The first byte of a payload selects a command:
///   0  write              write count (1 byte), seed (8), padding
///   1  write and revert   the same
///   2  forward            destination (8), deadline (8), gas limit (8), original sender (20), next payload
contract WorkloadTarget {
    IGateway private constant GATEWAY = IGateway(address(0x7786));
    uint64 private constant CALLBACK_GAS = 80_000;

    uint256 private counter;
    uint256[4096] private slots;
    mapping(bytes32 messageId => address) private originalSenders;

    modifier onlyGateway() {
        require(msg.sender == address(GATEWAY), "caller is not the gateway");
        _;
    }

    fallback() external {
        writeSlots(msg.data);
    }

    function receiveMessage(bytes32, bytes calldata, bytes calldata payload)
        external
        payable
        onlyGateway
        returns (bytes4)
    {
        if (payload[0] == 0x02) forwardValue(payload);
        else writeSlots(payload);
        return this.receiveMessage.selector;
    }

    /// Pays the value of a failed later hop to the original sender, on this rollup.
    function onMessageReturned(bytes32 messageId, uint64, address asset, uint256 amount, bool) external onlyGateway {
        address sender = originalSenders[messageId];
        delete originalSenders[messageId];
        bool isPaid;
        if (asset == address(0)) (isPaid,) = sender.call{value: amount}("");
        else isPaid = IToken(asset).transfer(sender, amount);
        require(isPaid, "payment to the original sender failed");
    }

    /// Sends each unit of `msg.value` as a payment of its own.
    function sendPayments(uint64 destination, address recipient) external payable {
        for (uint256 index = 0; index < msg.value; index++) {
            GATEWAY.sendWithCallback{value: 1}(destination, recipient, address(0), 1, 0, 0, "", 0);
        }
    }

    function writeSlots(bytes calldata payload) private {
        uint8 writeCount = uint8(payload[1]);
        if (writeCount > 0) counter++;
        for (uint8 index = 1; index < writeCount; index++) {
            slots[uint256(keccak256(abi.encodePacked(bytes8(payload[2:10]), index))) % slots.length]++;
        }
        require(payload[0] == 0x00, "intended revert");
    }

    function forwardValue(bytes calldata payload) private {
        (,,,, address asset, uint256 amount) = GATEWAY.getCurrentMessage();
        bytes32 messageId = GATEWAY.sendWithCallback{value: msg.value}(
            uint64(bytes8(payload[1:9])),
            address(this),
            asset,
            amount,
            uint64(bytes8(payload[9:17])),
            uint64(bytes8(payload[17:25])),
            payload[45:],
            CALLBACK_GAS
        );
        originalSenders[messageId] = address(bytes20(payload[25:45]));
    }
}
