//! The table of what each rules version adds. Code asks for a feature with [`RulesVersion::has`], never for a version.

use crate::RulesVersion;

/// Defines [`Feature`] from lists of variants, each after the version that introduces them.
macro_rules! define_features {
    ($($version:ident { $($(#[$documentation:meta])+ $feature:ident,)* })+) => {
        /// A change of the rules. It stays in effect in every later version.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Feature {
            $($($(#[$documentation])+ $feature,)*)+
        }

        impl Feature {
            /// Returns the rules version that introduces the feature.
            pub const fn get_version(self) -> RulesVersion {
                match self {
                    $($(Self::$feature => RulesVersion::$version,)*)+
                }
            }
        }
    };
}

// The list of a released version never changes, because history replays under it.
define_features! {
    V2 {
        /// Headers state their version and limits. No earlier version can be activated.
        Activations,
        /// Commitments bind releases instead of totals, messages have terms, and returns carry their message.
        Releases,
        /// A network can have `MAX_ASSETS` assets.
        ManyAssets,
        /// Each chain has a base fee with governed parameters, and slow operations cost more gas.
        BaseFees,
        /// A message pays its destination a fee, and each channel has a rate limit.
        MessageFees,
        /// The destination returns a message that exceeds the limits of size or gas.
        IncomingMessageLimits,
        /// `SELFDESTRUCT` deletes a contract in the transaction that created it, and leaves its balance.
        ContractDeletion,
        /// The gateway, the tokens and the ledger refuse recipients that cannot spend.
        RecipientChecks,
        /// An added asset's issuance has a receipt.
        IssuanceReceipts,
        /// An added rollup waits for `verifier_change_delay`.
        AddedChainNotice,
        /// A genesis or a change must not add a defect, or a risk to a production network.
        RegistryChecks,
        /// Governors can revoke a verifier and freeze a rollup.
        EmergencyOperations,
        /// Ordering continues through a longer stall of finality, which then catches up by 256 blocks per block.
        LongFinalityStalls,
    }
    V3 {
        /// A call or callback pays at most the gas costs of its send.
        SendTimeGasCosts,
        /// `CREATE2` succeeds at the address of a contract that destroyed itself under version 1.
        ContractRecreation,
        /// The code of the gateway and the tokens is an emulation.
        PrecompileEmulation,
        /// Each rollup has the CREATE2 deployer.
        Create2Deployer,
        /// The gateway refuses an ERC-7786 message whose tokens could not be recovered.
        RecoverableMessageCheck,
        /// A refused send does not pay for its callback.
        RefusedSendRefund,
        /// A call's or callback's storage refund is at most a fifth of its gas.
        CappedCallRefunds,
        /// The registry refuses keys of small order, ambiguous symbols, and a low production `min_base_fee`.
        StrictRegistryChecks,
        /// A notice of new verifiers pauses while a minority may block withdrawals.
        PausedNotices,
        /// A freeze cancels a scheduled rollup.
        ScheduledChainCancellation,
        /// Without governors, validators can revoke, freeze and resume.
        ValidatorEmergencyOperations,
        /// A change that only freezes and revokes skips the registry's checks.
        UncheckedEmergencyChanges,
    }
    V4 {
        /// A fee that a call forwards raises the price of forwarding on that chain, and not its base fee.
        ForwardingPrice,
        /// Each delivery and return logs its parties, its asset and its amount.
        PaymentLogs,
        /// A send can carry a reference, which its sender can use once.
        PaymentReferences,
        /// The tokens have the permits of EIP-2612 and the authorizations of EIP-3009.
        TokenSignatures,
        /// An asset can have issuer keys, which mint and burn it on the ledger.
        Issuers,
        /// Validators, storage nodes and governors can be replaced, and the registry names the holders of keys.
        Membership,
        /// A signed change of the registry can have an expiry.
        ChangeExpiry,
        /// Settlement records the chains' snapshots, the archives' progress and the retention floor.
        CertifiedHistory,
        /// A block's receipts root also covers the fields that its receipts' leaves omit.
        ReceiptDetails,
        /// A wallet on a rollup can delegate to a contract's code, with an EIP-7702 transaction.
        Delegations,
        /// Each rollup has Safe's singleton factory, and runs a creation without a chain id for a sponsor.
        StandardDeployers,
    }
}

impl RulesVersion {
    /// Returns whether `feature` is in effect under this version.
    pub const fn has(self, feature: Feature) -> bool {
        self.0 >= feature.get_version().0
    }
}
