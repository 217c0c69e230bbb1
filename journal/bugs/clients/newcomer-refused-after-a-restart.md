# A new member's producer stopped when all brokers restarted

**Seen:** once, on real processes. All servers were killed 13 s after a participant was admitted. As they started again, five refused its certificate as that of no member, and its producer ended with `ErrUnknown` and `ErrDenied`. No event was seen to be lost.

**Cause, by reading:** a broker listens under its checkpoint's configuration before it has executed the admission again. A client takes a quorum of such refusals as final.

**Fix:** until it has caught up, a broker refuses an unknown member without blaming the certificate, so the client goes on dialling. `TestABrokerThatIsCatchingUpDoesNotBlameACertificateOfAnUnknownMember` covers that verdict. The whole restart was not reproduced.

**The rest.** That covered admissions, and voters' new CAs. A participant is found by its name, so its new CA was still blamed, and so was a ban that had been lifted. Neither is now. `TestABrokerThatIsCatchingUpDoesNotBlameANewCAOrALiftedBan` shows it. The cost is that a banned client is told only once a quorum have caught up.
