// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {Rewards} from "../examples/Rewards.sol";

interface ICheatcodes {
    function broadcast() external;
}

contract Deploy {
    function run() external {
        ICheatcodes(address(uint160(uint256(keccak256("hevm cheat code"))))).broadcast();
        new Rewards();
    }
}
