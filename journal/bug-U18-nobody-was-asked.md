# U18. A record with no answers about the newest state passed

**How it showed.** Found by an internal tester of the operator's tools, who removed the file of those answers from a record. The audit said that every promise was kept, and listed nothing as unchecked.

**Cause.** 1.7 judged the answers that there were, and required none. Nodes that refused every such query would have left the same record.

**Fix.** A record with none fails. If a node was ready under load for 10 s and has none from that time, 1.7 is listed as not checked in full.

**Test.** `TestMissingAnswersAboutTheNewestStateDoNotPassForTrueOnes` failed before.

**Cost.** None.
