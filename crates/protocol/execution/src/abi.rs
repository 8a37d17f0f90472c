//! The Solidity interfaces of the gateway and the assets. Those in `contracts/src` are generated from there.

use alloy_primitives::{Address, Bytes, Signature, U256};
use alloy_sol_types::{Eip712Domain, SolInterface, sol};
pub use interlane_contracts::{IGateway, IIssuer, IReturnCallback, ITokenSignatures};
pub use interlane_primitives::GATEWAY_ADDRESS;
pub use interlane_primitives::derive_asset_address;
use interlane_primitives::{AssetIndex, AssetSpec, ChainId, Hash, Message, MessageId};

/// Gas limit of a `sendMessage` that has no `minGasLimit` attribute.
pub const DEFAULT_MESSAGE_GAS: u64 = 500_000;

/// The `version` of every token's EIP-712 domain.
pub const TOKEN_DOMAIN_VERSION: &str = "1";

/// Version 1 and chain type 0 (EVM) of an ERC-7930 address.
const INTEROPERABLE_PREFIX: [u8; 4] = [0, 1, 0, 0];

sol! {
    /// A function of the gateway that only a transaction can call. It runs a creation that was signed without a chain id.
    #[derive(Debug, PartialEq, Eq)]
    function deployPresigned(bytes transaction) external;

    /// The ERC-7786 attributes that `sendMessage` supports.
    #[derive(Debug, PartialEq, Eq)]
    interface IAttributes {
        function deliverBefore(uint256 timestamp) external;
        function minGasLimit(uint256 gasLimit) external;
        function callbackGasLimit(uint256 gasLimit) external;
    }

    #[derive(Debug, PartialEq, Eq)]
    interface IRecipient {
        function receiveMessage(bytes32 receiveId, bytes sender, bytes payload) external payable returns (bytes4);
    }

    #[derive(Debug, PartialEq, Eq)]
    interface IERC20 {
        function name() external view returns (string);
        function symbol() external view returns (string);
        function decimals() external view returns (uint8);
        function totalSupply() external view returns (uint256);
        function balanceOf(address account) external view returns (uint256);
        function allowance(address owner, address spender) external view returns (uint256);
        function transfer(address to, uint256 value) external returns (bool);
        function approve(address spender, uint256 value) external returns (bool);
        function transferFrom(address from, address to, uint256 value) external returns (bool);

        event Transfer(address indexed from, address indexed to, uint256 value);
        event Approval(address indexed owner, address indexed spender, uint256 value);

        error ERC20InsufficientBalance(address sender, uint256 balance, uint256 needed);
        error ERC20InsufficientAllowance(address spender, uint256 allowance, uint256 needed);
        error ERC20InvalidSender(address sender);
        error ERC20InvalidReceiver(address receiver);
        error ERC20InvalidApprover(address approver);
        error ERC20InvalidSpender(address spender);
    }

    interface IERC1271 {
        function isValidSignature(bytes32 digest, bytes signature) external view returns (bytes4);
    }

    /// The signed message of EIP-2612.
    struct Permit { address owner; address spender; uint256 value; uint256 nonce; uint256 deadline; }

    /// The signed messages of EIP-3009.
    struct TransferWithAuthorization {
        address from; address to; uint256 value; uint256 validAfter; uint256 validBefore; bytes32 nonce;
    }
    struct ReceiveWithAuthorization {
        address from; address to; uint256 value; uint256 validAfter; uint256 validBefore; bytes32 nonce;
    }
    struct CancelAuthorization { address authorizer; bytes32 nonce; }
}

/// Returns the EIP-712 domain of the token of `spec` on `chain`.
pub fn create_token_domain(chain: ChainId, spec: &AssetSpec) -> Eip712Domain {
    let (name, version) = (spec.name.clone().into(), TOKEN_DOMAIN_VERSION.into());
    Eip712Domain::new(Some(name), Some(version), Some(U256::from(chain.0)), Some(spec.address), None)
}

/// Returns the account whose key has signed `digest`. `signature` is `r`, a low `s`, and a `v` of 27 or 28.
pub fn recover_signer(digest: Hash, signature: &[u8]) -> Option<Address> {
    let (&v, scalars) = signature.split_last().filter(|&(v, scalars)| scalars.len() == 64 && matches!(v, 27 | 28))?;
    interlane_signatures::recover_signer(&Signature::from_bytes_and_parity(scalars, v == 28), digest)
}

/// Returns whether `address` is that of a token which is, or could later be, registered.
pub(crate) fn is_asset_address(address: Address) -> bool {
    find_asset_index(address).is_some()
}

/// Returns whether a call of `to` with `input` may make a token check signatures, which can run a contract's code.
pub(crate) fn is_signature_call(to: Option<Address>, input: &[u8]) -> bool {
    let has_signatures = |&selector: &[u8; 4]| {
        ITokenSignatures::ITokenSignaturesCalls::valid_selector(selector)
            || IIssuer::IIssuerCalls::valid_selector(selector)
    };
    to.is_some_and(is_asset_address) && input.first_chunk().is_some_and(has_signatures)
}

/// Returns the index of the token that is, or could later be, registered at `address`.
pub(crate) fn find_asset_index(address: Address) -> Option<AssetIndex> {
    let asset = AssetIndex(u16::from_be_bytes([address[18], address[19]]));
    (!address.is_zero() && derive_asset_address(asset) == address).then_some(asset)
}

/// Returns the event of the payment of `message`, which has `id` and the asset at the address `asset`.
pub(crate) fn describe_delivery(id: MessageId, message: &Message, asset: Address) -> IGateway::PaymentDelivered {
    IGateway::PaymentDelivered {
        messageId: id,
        recipient: message.recipient,
        referenceId: message.get_reference(),
        source: message.source.0,
        sender: message.sender,
        asset,
        amount: U256::from(message.amount),
    }
}

/// Returns the canonical ERC-7930 form of `address` on `chain`.
pub fn encode_interoperable_address(chain: ChainId, address: Address) -> Bytes {
    let chain_bytes = chain.0.to_be_bytes();
    let reference = &chain_bytes[(chain.0.leading_zeros() as usize / 8).min(7)..];
    [&INTEROPERABLE_PREFIX[..], &[reference.len() as u8], reference, &[20], address.as_slice()].concat().into()
}

/// Decodes a canonical ERC-7930 EVM address. Padding and trailing bytes are refused.
pub fn decode_interoperable_address(bytes: &[u8]) -> Option<(ChainId, Address)> {
    let (&reference_length, rest) = bytes.strip_prefix(&INTEROPERABLE_PREFIX)?.split_first()?;
    let (reference, rest) = rest.split_at_checked(reference_length.into())?;
    if reference.len() > 8 || *reference.first()? == 0 {
        return None;
    }
    let chain = reference.iter().fold(0, |chain, &byte| chain << 8 | u64::from(byte));
    Some((ChainId(chain), Address::try_from(rest.strip_prefix(&[20])?).ok()?))
}

/// Describes revert data in words if it is an `Error(string)`, a panic, or an error of the gateway or an asset.
pub fn describe_revert(data: &[u8]) -> Option<String> {
    // The derived form is `Name(Name { fields })`, or `Name(Name)` without fields. The result is Solidity's.
    let format_error = |text: String| {
        let error = text.split_once('(')?.1.strip_suffix(')')?;
        let (name, fields) = error.strip_suffix(" }").and_then(|error| error.split_once(" { ")).unwrap_or((error, ""));
        Some(format!("{name}({fields})"))
    };
    if let Ok(error) = IGateway::IGatewayErrors::abi_decode(data) {
        let advice = match error {
            IGateway::IGatewayErrors::InsufficientGasForFee(_) => "; raise the gas limit or the priority fee",
            IGateway::IGatewayErrors::ChannelRateExceeded(_) => "; send again in a few seconds",
            IGateway::IGatewayErrors::RecipientHasNoCode(_) => {
                "; only a contract takes a call, so pay a wallet without one"
            }
            _ => "",
        };
        Some(format_error(format!("{error:?}"))? + advice)
    } else if let Ok(error) = IERC20::IERC20Errors::abi_decode(data) {
        format_error(format!("{error:?}"))
    } else if let Ok(error) = ITokenSignatures::ITokenSignaturesErrors::abi_decode(data) {
        format_error(format!("{error:?}"))
    } else if let Ok(error) = IIssuer::IIssuerErrors::abi_decode(data) {
        format_error(format!("{error:?}"))
    } else {
        match alloy_sol_types::GenericContractError::abi_decode(data).ok()? {
            alloy_sol_types::ContractError::Revert(revert) if revert.reason.trim().is_empty() => {
                Some("the contract gave an empty reason".into())
            }
            alloy_sol_types::ContractError::Revert(revert) => Some(revert.reason),
            other => Some(other.to_string()),
        }
    }
}
