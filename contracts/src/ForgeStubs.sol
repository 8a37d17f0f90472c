// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.27;

import {IGateway} from "./IGateway.sol";

interface IForgeStubCheatcodes {
    function allowCheatcodes(address account) external;
    function etch(address account, bytes calldata code) external;
    function rpc(string calldata method, string calldata parameters) external returns (bytes memory);
    function toString(bytes calldata value) external pure returns (string memory);
}

IForgeStubCheatcodes constant FORGE_CHEATCODES =
    IForgeStubCheatcodes(address(uint160(uint256(keccak256("hevm cheat code")))));

/// Lets a `forge script` call `target`, which is the gateway or a registered token. forge's own EVM has neither.
/// It changes nothing on the chain, where the broadcast transactions call the real `target`.
function installForgeStub(address target) {
    FORGE_CHEATCODES.etch(target, type(ForgeStub).runtimeCode);
    FORGE_CHEATCODES.allowCheatcodes(target);
}

/// @notice Accepts each write without effect, and answers each read from the node's state before the broadcast.
contract ForgeStub {
    // solhint-disable-next-line no-complex-fallback
    fallback(bytes calldata input) external payable returns (bytes memory) {
        if (
            msg.sig == IGateway.send.selector || msg.sig == IGateway.sendWithCallback.selector
                || msg.sig == IGateway.sendMessage.selector || msg.sig == IGateway.resend.selector
                || msg.sig == IGateway.forceInclude.selector || msg.sig == IGateway.forceTransaction.selector
        ) return abi.encode(bytes32(0));
        if (
            msg.sig == bytes4(keccak256("transfer(address,uint256)"))
                // solhint-disable-next-line gas-small-strings
                || msg.sig == bytes4(keccak256("transferFrom(address,address,uint256)"))
                || msg.sig == bytes4(keccak256("approve(address,uint256)"))
        ) return abi.encode(true);
        string memory to = FORGE_CHEATCODES.toString(abi.encodePacked(address(this)));
        string memory data = FORGE_CHEATCODES.toString(input);
        return FORGE_CHEATCODES.rpc("eth_call", string.concat("[{\"to\":\"", to, "\",\"data\":\"", data, "\"},\"latest\"]"));
    }
}
