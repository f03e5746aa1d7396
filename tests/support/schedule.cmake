# CTest reads this, and starts the longest tests first. Each line has rough seconds in the slowest build, and its tests.
function(takes seconds)
  foreach(name IN LISTS ARGN)
    set_tests_properties(${name} asan:${name} tsan:${name} PROPERTIES COST ${seconds})
  endforeach()
endfunction()

# In virtual time
takes(150 Neighbour.AnOverloadOfTaketurnsFlowsIsNotMistakenForOne EcmpMesh.TakesTurnsWithinTheBound)
takes(110 ShippedScenario.KeepsAllFourPromises/relaunch Overload.LateStartersWaitTheirTurn BusyHost.FourJobsTakeTurns)
takes(140 Turns.AJobThatChangesFindsItsTurnWithinTenIterationsAndTheOthersKeepTheirBound)
takes(100 AgreementStates.NoneHasTwoDecisions Sampled.EveryBurstKeepsTheBound/jobs_on_a_chain)
takes(100 ReusedNames.MeetInTheirOrderThoughSomeAreClosedBeforeTheyHaveJoined)
takes(60 NeighbourOnBuffer.BothSidesKeepTheirShare/1ms comparison.comparison comparison.robustness)
takes(50 Recovery.ARollbackToAnyMomentOfABurstMakesNoLaterBurstLate Firewalls.APausedRankWithoutTcpIsFoundAcrossAGap)
takes(40 ShippedScenario.KeepsAllFourPromises/rack_scale EcmpScenario.TakesTurnsWithinTheBound/crowded_pod)
takes(30 CutOffRanks.MakeNoOtherCountAsLostInAFailedGroup Departures.OfMostRanksTogetherAreAllHeard)
takes(30 Departures.OfAllRanksTogetherKeepNoneWaiting HealthyJobs.WaitLongerThanTheSilenceForARankThatIsOnlyBusy)
foreach(shard RANGE 5)
  takes(100 RandomOutages.KeepDeliveryAndNeverHangAJob/${shard})
  takes(60 Seeds/FaultSearch.BreaksNoPromiseAndReachesTheRareCases/${shard})
  takes(60 Shards/FaultSearch.HealthyJobsEndWell/${shard} Shards/FaultSearch.EveryFaultShowsInTimeAndNamesItsRank/${shard})
endforeach()

# In real time
takes(180 hosts.doctor hosts.status run_command.run_command)
takes(60 independent.repeated-steps independent.routed-files independent.pytorch transfer.closing)
takes(40 audit_command.audit_command transfer.batches kernel_fabric.kernel_fabric hosts.networks independent.files)
takes(40 independent.generations independent.elastic)
