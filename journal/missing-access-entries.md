# What an object without an access entry means

The catalog stored no entry for an object of the administrator that had no grants. It also removes the entries of dropped
objects. A check could not tell the two apart, which let [a function run as the administrator](bug-function-runs-as-administrator.md).

| Option | Verdict |
| --- | --- |
| An entry for every object | Each `CREATE TABLE`, also of a temporary one, would copy the map of all entries. It gains nothing: a table, sequence or schema without an entry already gives ordinary roles nothing |
| Pass the catalog to each check | A scan checks the objects of one catalog against the grants of another, so the checks would need two |
| Insert denying entries when a scan restores those of dropped objects | It repairs one caller, and the next one would again fail open |
| An entry for every view and function | Chosen. Only these two kinds lend their owner's privileges, and only functions have a privilege of `PUBLIC` that can be revoked |

The options were compared by reading the code; I measured none.

The rule depends on a flag in the grants, `has_definer_entries`, not on the cluster version. A scan or an export at a hold
from before the upgrade has only the grants of that position, in which the administrator's views lack entries. The flag
also marks the grants of an old archive, so a restore into a new cluster runs the same upgrade step.
