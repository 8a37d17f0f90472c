// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {Rewards} from "../examples/Rewards.sol";
import {GATEWAY} from "../src/IGateway.sol";

interface ICheatcodes {
    function broadcast() external;
    function createSelectFork(string calldata url) external returns (uint256);
}

contract KnownIssues {
    ICheatcodes private constant VM = ICheatcodes(address(uint160(uint256(keccak256("hevm cheat code")))));

    function sendWithDeadline(uint64 destination, uint64 timeoutSeconds) public {
        uint64 deadlineMs = (uint64(block.timestamp) + timeoutSeconds) * 1000;
        VM.broadcast();
        // solhint-disable-next-line check-send-result
        GATEWAY.send{value: 1}(destination, msg.sender, address(0), 1, deadlineMs, 0, "");
    }

    function sendFromFork(string calldata url, uint64 destination, uint64 timeoutSeconds) external {
        VM.createSelectFork(url);
        sendWithDeadline(destination, timeoutSeconds);
    }

    function deployWithSalt() external {
        VM.broadcast();
        new Rewards{salt: bytes32(0)}();
    }
}
