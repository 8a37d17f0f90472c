// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {ITokenSignatures} from "../src/ITokenSignatures.sol";

interface ISigningCheatcodes {
    function addr(uint256 privateKey) external pure returns (address);
    function sign(uint256 privateKey, bytes32 digest) external pure returns (uint8 v, bytes32 r, bytes32 s);
    function startBroadcast() external;
}

/// @notice Submits a permit, a transfer of 10, a receipt of 20 and a cancellation, which a holder without gas signs.
contract Sponsor {
    ISigningCheatcodes private constant VM = ISigningCheatcodes(0x7109709ECfa91a80626fF3989D68f67F5b1DD12D);
    uint256 private constant NEVER = type(uint256).max;

    ITokenSignatures private token;
    uint256 private holderKey;

    function run(ITokenSignatures registeredToken, uint256 privateKey) external {
        (token, holderKey) = (registeredToken, privateKey);
        (address holder, address payee) = (VM.addr(privateKey), msg.sender);
        VM.startBroadcast();
        bytes memory signature = signMessage(abi.encode(token.PERMIT_TYPEHASH(), holder, payee, 5, 0, NEVER));
        token.permit(holder, payee, 5, NEVER, signature);
        signature = signMessage(abi.encode(token.TRANSFER_WITH_AUTHORIZATION_TYPEHASH(), holder, 0xbeef01, 10, 0, NEVER, 0));
        token.transferWithAuthorization(holder, address(0xbeef01), 10, 0, NEVER, 0, signature);
        signature = signMessage(abi.encode(token.RECEIVE_WITH_AUTHORIZATION_TYPEHASH(), holder, payee, 20, 0, NEVER, 1));
        token.receiveWithAuthorization(holder, payee, 20, 0, NEVER, bytes32(uint256(1)), signature);
        signature = signMessage(abi.encode(token.CANCEL_AUTHORIZATION_TYPEHASH(), holder, 2));
        token.cancelAuthorization(holder, bytes32(uint256(2)), signature);
        assert(token.nonces(holder) == 1 && token.authorizationState(holder, 0));
    }

    function signMessage(bytes memory message) private view returns (bytes memory) {
        bytes32 digest = keccak256(abi.encodePacked("\x19\x01", token.DOMAIN_SEPARATOR(), keccak256(message)));
        (uint8 v, bytes32 r, bytes32 s) = VM.sign(holderKey, digest);
        return abi.encodePacked(r, s, v);
    }
}
