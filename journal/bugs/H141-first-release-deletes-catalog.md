# H141: starting 0.1.0 after the upgrade deleted the catalog

Status: fixed.

- **Found by** a model that tested upgrades.
- **Symptom.** The initial voters had become standbys. Under 0.1.0 they formed an empty etcd cluster, and the 7 voters deleted their data.
- **Cause.** 0.1.0 cannot parse the later `etcd_membership.pb`, and falls back to the initial voters. It checks no format on a coordinator.
- **Fix.** The file now parses under 0.1.0 as a membership without any coordinator, so none starts or deletes etcd. The real membership is a
  field that 0.1.0 preserves.
- **Rejected.** Moving etcd's data to another name: 0.1.0 would still serve an empty catalog, and overwrite the member list.
- **Cost.** A new form of that file. Coordinators of 727122b to 0.3.0 ignore it, and start no etcd on their own.

**Regression tests.**

- `tests/unit/operations/membership_file_test.cc::MembershipFileTest.FirstReleaseFindsAMembershipWithoutAnyCoordinator`
